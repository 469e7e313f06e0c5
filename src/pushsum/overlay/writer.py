"""The one way in which the protocol changes saved state."""

import random

import xxhash

from pushsum.base.arrays import Buffer
from pushsum.ledger.ledger import ResumedMass
from pushsum.ledger.records import MassResumed, Record
from pushsum.ledger.shares import BLOCKS_SERIALIZER, Block, ShareId
from pushsum.ledger.state import PeerState
from pushsum.ledger.transitions import apply_record
from pushsum.overlay.effects import Archive, Effects


class StateWriter:
    def __init__(self, state: PeerState, archive: Archive, effects: Effects, rng: random.Random) -> None:
        self.state = state
        self.archive = archive
        self._effects = effects
        self._rng = rng

    @property
    def sequence(self) -> int:
        """Every record that raises it is synced, so it may be sent."""
        return self.state.ledger.head.sequence

    def write(self, record: Record, *, sync: bool = False) -> None:
        """Apply `record` and log it. With `sync`, it is durable before any message of this batch is sent."""
        apply_record(self.state, record)
        self._effects.records.append(record)
        self._effects.must_sync |= sync

    def save_blob(self, prefix: str, parts: list[Buffer]) -> str:
        name = f"{prefix}-{self._rng.getrandbits(63):016x}"
        self.archive.save_blob(name, parts)
        return name

    def save_blocks(self, blocks: tuple[Block, ...]) -> str | None:
        return self.save_blob("mass", BLOCKS_SERIALIZER.encode(blocks)) if blocks else None

    def save_held_mass(self, *, is_optional: bool) -> str | None:
        """Return the name of a blob with the disk's mass. It is that of the last start if the mass has not changed.

        Return None if there is no mass, or if the blob `is_optional` and exceeds the limit on writes.
        """
        if not (blocks := self.state.list_blocks()):
            return None
        parts = BLOCKS_SERIALIZER.encode(blocks)
        digest = xxhash.xxh3_128()
        for part in parts:
            digest.update(part)
        prefix = f"mass-{digest.hexdigest()}"
        for mass in self.state.ledger.head.resumed:
            if mass.blob_name is not None and mass.blob_name.startswith(prefix):
                return mass.blob_name
        if is_optional and not self.archive.can_save_blob(sum(map(len, parts))):
            return None
        return self.save_blob(prefix, parts)

    def load_blocks(self, blob_name: str, weight: int) -> tuple[Block, ...]:
        return self.state.load_mass(blob_name, weight, self.archive.load_blob)

    def record_resumed_mass(
        self, depths: dict[int | None, int], blocks: tuple[Block, ...], weight: int, share_id: ShareId | None = None
    ) -> None:
        """Enter a credit in each chain of `Ledger.find_holder_depths`, so that a rollback gives it up."""
        blob_name = self.save_blocks(blocks) if depths else None
        for key, depth in depths.items() if blob_name or share_id else ():
            self.write(MassResumed(ResumedMass(blob_name, weight, depth, share_id=share_id), key))
