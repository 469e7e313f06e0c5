# Who pushes to whom

## Problem

The target is 25 rounds to 1e-3 at 1,000 peers, at one push a peer and round. Half to a random peer takes 28, because
some peers receive nothing for many rounds while their weight dwindles.

## First, in an idealized loop

1,000 peers, log-normal weights, instant transfers, lattice step 0.5; means of six seeds.

| Policy | Rounds | Pushes | Peers probed |
|---|---|---|---|
| Half to a random peer | 28.0 | 28.0 | 28 |
| Probe four, push to the lightest | 22.7 | 22.7 | 91 |
| **Offer in turn; a peer accepts if it has at most 0.7 of the sender's weight; the fourth must** | 23.0 | 23.0 | 50 |
| Swap halves with a peer that has not swapped this round (4 tries) | 29.3 | 26.9 | 36 |
| The same, forcing the last try | 22.5 | 25.8 | 29 |
| Swap with the first peer tried | 19.7 | 27.2 | 14 |

I expected swaps to win, since they even out weight exactly and leave nobody without a share. They need fewer rounds only
by sending more. Offering in turn gets nearly all the gain of the lightest of four with half of the handshakes, and needs
no probe message.

## Then each mechanism in the simulator

`python benchmarks/compare_policies.py --match pairs` at commit 5500aad: 1,000 peers, one seed unless a range is given.
The model has 1,024 parameters scaled to 5M, which inflates the bytes by about a third through its headers.

| Case | Rounds | MB a peer | Dials a round |
|---|---|---|---|
| Default | 23 to 24 | 66 to 69 | 2.5 |
| Any receiver accepts | 29 | 84 | 1.3 |
| No pulls by starved peers | 23 | 67 | 2.5 |
| Step 0.75 | 25 | 64 | 2.5 |
| Step 1.0 | 30 | 71 | 2.5 |
| float32 shares | 42 | 715 | 4.3 |

- Pulling after three rounds without a share gains nothing here. It stays for a phone that believes it is reachable and is
  not. Not pushing below a fifth of the mean weight gained nothing either (24 rounds both ways, 400 peers), and was removed.
- Step 0.75 saves about 6% of the bytes and uses up the margin on rounds. Large models use groups anyway, so 0.5 stays.
  Step 1.0 won in the codec's own 32-peer loop, but not here, where the worst of 1,000 counts.
- float32 loses rounds as well as bytes: a share then takes 0.8 of a round on a phone link, so receivers are busy.
