"""The command that `pushsum enroll` and `pushsum renew` share."""

from collections import Counter
from collections.abc import Callable
from pathlib import Path

import click

from pushsum.base.device_limits import NO_LIMITS, DeviceLimits
from pushsum.base.private_files import read_small_file, write_private_file
from pushsum.cli.options import PATH_TYPE, device_names_argument, swarm_directory_argument
from pushsum.cli.output import json_option, print_result
from pushsum.cli.public_files import check_replaceable
from pushsum.errors import InvalidInputError
from pushsum.identity.authority import DEFAULT_VALIDITY_DAYS, Authority, Enrollment, create_directory, open_authority
from pushsum.identity.certificate_requests import MAX_REQUEST_SIZE_BYTES


def create_issuing_command(help_text: str, *, is_renewal: bool) -> click.Command:
    @click.command(help=help_text)
    @swarm_directory_argument
    @device_names_argument
    @click.option("--output", "-o", "output_path", type=PATH_TYPE, help="The file to write, for a single NAME.")
    @click.option("--output-directory", type=PATH_TYPE, help="Where to write NAME.credentials.  [default: .]")
    @click.option(
        "--request",
        "request_path",
        type=PATH_TYPE,
        help="Sign this certificate request of a single NAME, and write NAME.certificate, which holds no key.",
    )
    @click.option("--validity-days", default=DEFAULT_VALIDITY_DAYS, help="Days until the certificate expires.")
    @click.option("--max-weight", type=float, help="The greatest weight of the device's join and of each of its steps.")
    @click.option("--steps-only", "is_steps_only", is_flag=True, help="Allow training steps, and no plain updates.")
    @_declare_no_limits_option(is_renewal=is_renewal)
    @json_option
    def command(
        swarm_directory: Path,
        names: tuple[str, ...],
        output_path: Path | None,
        output_directory: Path | None,
        request_path: Path | None,
        validity_days: int,
        max_weight: float | None,
        is_steps_only: bool,
        has_no_limits: bool = False,
    ) -> None:
        limits = DeviceLimits(max_weight, is_steps_only)
        if has_no_limits and limits != NO_LIMITS:
            raise InvalidInputError("--no-limits excludes --max-weight and --steps-only")
        new_limits = limits if has_no_limits or limits != NO_LIMITS else None
        if output_path and (output_directory or len(names) > 1):
            raise InvalidInputError("--output takes a single NAME and excludes --output-directory")
        if request_path and len(names) > 1:
            raise InvalidInputError("--request takes a single NAME")
        suffix = "certificate" if request_path else "credentials"
        paths = {name: output_path or (output_directory or Path()) / f"{name}.{suffix}" for name in names}
        if len(paths) < len(names):
            raise InvalidInputError(f"NAME {Counter(names).most_common(1)[0][0]!r} is repeated")
        with open_authority(swarm_directory) as authority:
            if request_path:
                enrollments = [
                    _sign_request(authority, *paths.popitem(), request_path, validity_days, is_renewal, new_limits)
                ]
            else:
                issue_credentials = authority.renew_devices if is_renewal else authority.enroll_devices
                enrollments = issue_credentials(paths, validity_days, new_limits)
        print_result({"devices": enrollments}, "\n".join(map(_describe_enrollment, enrollments)))

    return command


def _declare_no_limits_option(*, is_renewal: bool) -> Callable[[Callable[..., None]], Callable[..., None]]:
    help_text = "Remove the device's limits. Without this, --max-weight or --steps-only, it keeps them."
    return (
        click.option("--no-limits", "has_no_limits", is_flag=True, help=help_text) if is_renewal else lambda each: each
    )


def _describe_enrollment(enrollment: Enrollment) -> str:
    limits = enrollment.limits
    clauses = [f"Wrote {enrollment.path} for {enrollment.name}", f"valid until {enrollment.expires_at:%F}"]
    clauses += [f"with a weight of at most {limits.max_weight:.15g}"] if limits.max_weight is not None else []
    return ", ".join(clauses + ["for steps only"] * limits.is_steps_only) + "."


def _sign_request(
    authority: Authority,
    name: str,
    output_path: Path,
    request_path: Path,
    validity_days: int,
    is_renewal: bool,
    limits: DeviceLimits | None,
) -> Enrollment:
    check_replaceable(output_path, "CERTIFICATE")
    request = read_small_file(request_path, MAX_REQUEST_SIZE_BYTES)
    certificate, expires_at = authority.sign_request(name, request, validity_days, is_renewal=is_renewal, limits=limits)
    create_directory(output_path.parent)
    write_private_file(output_path, [certificate], overwrite=True)
    return Enrollment(name, output_path, expires_at, authority.read_limits(name))
