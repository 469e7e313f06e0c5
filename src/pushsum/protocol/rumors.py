"""A bounded buffer of lineages that ride on shuffles, so that witnesses outside a restarted peer's view hear of it."""

from pushsum.protocol.lineage import Lineage, choose_lineage
from pushsum.protocol.messages import Rumor

_MAX_RUMOR_COUNT = 8
MAX_RUMOR_AGE_ROUNDS = 12


class Rumors:
    def __init__(self) -> None:
        self._by_peer_id: dict[int, Rumor] = {}

    def add(self, lineage: Lineage, address: str | None, age_rounds: int = 0) -> None:
        known = self._by_peer_id.get(lineage.peer_id)
        if known is not None and choose_lineage(lineage, known.lineage) is known.lineage:
            return
        self._by_peer_id[lineage.peer_id] = Rumor(lineage, address, age_rounds)
        if len(self._by_peer_id) > _MAX_RUMOR_COUNT:
            del self._by_peer_id[max(self._by_peer_id, key=lambda peer_id: self._by_peer_id[peer_id].age_rounds)]

    def get_all(self) -> tuple[Rumor, ...]:
        return tuple(self._by_peer_id.values())

    def start_round(self) -> None:
        self._by_peer_id = {
            peer_id: Rumor(rumor.lineage, rumor.address, rumor.age_rounds + 1)
            for peer_id, rumor in self._by_peer_id.items()
            if rumor.age_rounds < MAX_RUMOR_AGE_ROUNDS
        }
