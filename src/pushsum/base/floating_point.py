"""The floating-point mode of a peer's threads."""

import ctypes
import sys

# The symbol behind FE_DFL_ENV, by `sys.platform`. In glibc and musl that macro is the address -1.
_DEFAULT_ENVIRONMENT_SYMBOLS = {"android": "__fe_dfl_env", "darwin": "_FE_DFL_ENV", "ios": "_FE_DFL_ENV"}


def enable_subnormals() -> None:
    """Stop the calling thread, and those that it starts, from flushing subnormal numbers to zero.

    A thread inherits that mode from the application, as after `torch.set_flush_denormal(True)`. With it, a peer could
    reproduce neither other peers' sums nor its own log.
    """
    if sys.float_info.min / 2 == 0:
        library, symbol = ctypes.CDLL(None), _DEFAULT_ENVIRONMENT_SYMBOLS.get(sys.platform)
        library.fesetenv(ctypes.byref(ctypes.c_char.in_dll(library, symbol)) if symbol else ctypes.c_void_p(-1))
