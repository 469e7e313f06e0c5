# Diverged steps

## The problem

One phone with a faulty learning rate made the fleet's perplexity infinite within two rounds. `max_update_norm` prevents that,
but it is off by default because it needs the model's scale. A default must take the scale from what the trainer sees.

## Measurements

`benchmarks/step_norms.py` runs FedAvg with 8 peers for 20 rounds on real text, with the production `DivergenceGuard`. The
faulty peer has 22% of the data. Each figure is one seeded run.

Healthy steps were at most 1.28 times the model's norm (`small`; 0.88 for `gemline`, 0.42 for `lstm`) and 1.21 times the
peer's recent median. SGD at ten times the rate reached 41 to 109 times the model. AdamW at ten times reached only 2.4.

Perplexity by rule. "Floor" is the multiple of the model's norm below which the recent steps are not consulted. Every rule also drops
a step above 10 times the model. "Late" faults start in round 10.

| Rule | `gemline` x10 | `gemline` x10 late | `lstm` x100 | `lstm` x100 late | `gemline`, no fault, warm-up at 1% |
|---|---|---|---|---|---|
| None | 1,256 | 651 | 18,110 | 2.5e7 | |
| 10 times the median, floor 1 | 222 | 128 | 5,359 | 65.0 | |
| 5 times the median, floor 0.5 | 222 | 114 | 5,359 | 50.9 | |
| Also a fifth of the model's limit and new optimizer state after a drop | 115 | 114 | 50.4 | 50.9 | 187, with 103 of 160 steps dropped |
| Floor 2, and a fifth of it after a drop (chosen) | 115 | 114 | 50.4 | 50.9 | 105, with none dropped |

Without a fault, the perplexities are 102.1 and 50.2.

The chosen rule on three models (`--task`), with the perplexity without any limit in parentheses. No step of a healthy peer was dropped, with a
warm-up (`--warm-up-factor 0.01`) or without.

| Flags | `gemline`, 5M, SGD | `lstm`, 165k, AdamW | `small`, 50k, SGD |
|---|---|---|---|
| None | 102.1 (102.1) | 50.2 (50.2) | 53.4 (53.4) |
| `--rate-factor 100` | 109.9 (1e46) | 50.4 (2e4) | 55.0 (1e25) |
| `--rate-factor 100 --first-faulty-round 10` | 104.9 (1e33) | 50.9 (3e7) | 54.4 (5e21) |
| `--rate-factor 10` | 115.1 (1,256) | 68.0 (68.0) | 65.0 (307) |
| `--rate-factor 10 --first-faulty-round 10` | 114.4 (651) | 58.0 (71.1) | 62.6 (212) |

## Wrong guesses

- **That a fixed ratio is enough.** A peer that is faulty from its first step has no history, and its steps passed once the
  model had grown or its rate had decayed. A drop is evidence about the peer, so it now lowers the limit.
- **That a lower floor is free.** The steps after a constant warm-up are up to 120 times the median and as large as a first step.
  Dropped steps never enter the history, so every peer kept dropping them until the rate decayed.
- **That the floor can use the present model.** A lone peer whose step doubles each time also doubles the model, and reached
  1e10 with no drop. The floor uses the median of the model's recent norms.

## Not tried

- Clipping. A peer that stays diverged would add a step of the limit's size in every round.
- Comparing with other peers' steps. Masked uploads hide them.
- A limit on statistics. Every healthy forward pass pulls them back, and unnormalized inputs move a variance by any factor.

The absolute minimums (10, 1,000, and 1e6 for a model near zero) are chosen, not measured. They let a regression with a few
parameters move far beyond its initial norm.
