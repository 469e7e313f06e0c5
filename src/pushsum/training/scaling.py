"""How far one peer's step moves the estimate, given its share of the data."""

from collections.abc import Sequence


def compute_step_scale(joined_weight: float, partner_weights: Sequence[float], max_scale: float) -> float:
    """Return `min(joined_weight / unit, max_scale)`, with `unit` chosen so that the sample's scales average 1.

    The swarm's average moves by the mean of all steps. Capping alone would shrink that mean, and with it the
    learning rate, so what the cap removes from the heaviest peers is spread over the others.
    """
    weights = sorted([joined_weight, *partner_weights])
    remaining_scale = float(len(weights))
    remaining_weight = sum(weights)
    while len(weights) > 1 and weights[-1] * remaining_scale > max_scale * remaining_weight:
        weights.pop()
        remaining_scale -= max_scale
        remaining_weight = sum(weights)
    return min(joined_weight * remaining_scale / remaining_weight, max_scale)
