"""Renewals, which replace reports on a link on which only the times of heartbeats have changed for a while.

A renewal stands for the last reports with new times. It has a checksum of those reports, so a lost one is noticed.
"""

import struct
import zlib
from collections.abc import Sequence
from dataclasses import dataclass, field, replace

from pushsum.errors import ProtocolError
from pushsum.wire.messages.reports import NeighborReport, Renewal, ReplicaReport

# The checksum, the swarm time and the digest of the joins.
_HEADER = struct.Struct("<IdQ")
# The stripe index, and the heartbeat's swarm time and age.
_ROW = struct.Struct("<Bdf")


@dataclass(slots=True)
class ReportLog:
    """What the reports in one direction of a link have said. Both ends keep one."""

    last: NeighborReport | None = None
    stripes: dict[int, ReplicaReport] = field(default_factory=dict)
    # Of the reports since the last one with all stripes.
    checksum: int = 0

    def record_report(self, report: NeighborReport, stripe_count: int) -> None:
        previous = 0 if len(report.stripes) == stripe_count else self.checksum
        self.last, self.checksum = report, zlib.crc32(struct.pack("<d", report.swarm_time), previous)
        self.stripes.update((each.stripe_index, each) for each in report.stripes)

    def can_renew(self, stripe: ReplicaReport) -> bool:
        known = self.stripes.get(stripe.stripe_index)
        if known is None or stripe.heartbeat is None or stripe.version != known.version:
            return False
        return stripe == _renew_stripe(known, stripe.heartbeat.swarm_time, stripe.heartbeat_age_s)

    def encode_renewal(self, swarm_time: float, joins_digest: int, stripes: Sequence[ReplicaReport]) -> Renewal:
        rows = (
            _ROW.pack(each.stripe_index, each.heartbeat.swarm_time, each.heartbeat_age_s)
            for each in stripes
            if each.heartbeat
        )
        return Renewal(_HEADER.pack(self.checksum, swarm_time, joins_digest) + b"".join(rows))

    def decode_renewal(self, renewal: Renewal) -> NeighborReport | None:
        """Return the report that `renewal` stands for, without a check of its ranges, or None if this log lacks it."""
        try:
            checksum, swarm_time, joins_digest = _HEADER.unpack_from(renewal.data)
            if (last := self.last) is None or checksum != self.checksum:
                return None
            rows = _ROW.iter_unpack(renewal.data[_HEADER.size :])
            stripes = tuple(_renew_stripe(self.stripes[index], *times) for index, *times in rows)
        except (struct.error, KeyError) as error:
            raise ProtocolError(f"Renewal.data is malformed: {error!r}") from error
        uptime_s = last.uptime_s + max(0.0, swarm_time - last.swarm_time)
        return NeighborReport(swarm_time, last.is_partner, last.profile, uptime_s, joins_digest, stripes, None)


def _renew_stripe(stripe: ReplicaReport, swarm_time: float, age_s: float) -> ReplicaReport:
    heartbeat = stripe.heartbeat and replace(stripe.heartbeat, swarm_time=swarm_time)
    return replace(stripe, heartbeat=heartbeat, heartbeat_age_s=age_s)
