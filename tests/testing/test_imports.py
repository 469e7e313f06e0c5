import re
from pathlib import Path

import pushsum

ROOT = Path(pushsum.__file__).parent
TOOL_PATTERN = re.compile(r"(cluster|testing)/|cli/(bench|check|demo|run|simulate)\.py")


def test_code_that_a_phone_runs_imports_no_test_tools():
    importers = [
        path.relative_to(ROOT).as_posix()
        for path in ROOT.rglob("*.py")
        if re.search(r"(from|import) pushsum(\.| import )(cluster|testing)", path.read_text("utf-8"))
    ]
    assert [name for name in importers if not TOOL_PATTERN.match(name)] == []
