"""What `mixing/member/step_scale.py` must know after a restart."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class StepWeights:
    """As of the peer's last step."""

    # The `step_weight` that its group was told, or 0 before the first step.
    own_weight: int = 0
    # The other members' `step_weight` over their joined weight.
    partner_ratio: float = 1.0
