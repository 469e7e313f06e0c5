# The exactly-once exchange

## Problem

Push-sum conserves mass only if every share arrives exactly once. A timeout does not say whether it arrived, and partners
are random, so a phone meets about 2,900 different ones in an eight-hour night.

## Options

The first three were ruled out by arithmetic, for a 5M-parameter model. They were not built.

| Option | State | Why not |
|---|---|---|
| Running sums: send the cumulative total for each neighbor | One vector for each partner ever met: 58 GB after a night, in float32 | Needs fixed neighbors. Totals also grow without bound and erode precision. |
| Flows: each link holds an idempotent flow | The same | The same; and a departed peer's input leaves the average with its flows. |
| Escrow outbox: debit first, then resend until acknowledged | One vector for each open share; two syncs | Doubt lasts for the whole transfer: about 1 s of a 10 s round on a phone link, against a 50 ms round trip. A partner that vanishes then strands half of the sender's weight, 20 times as often. |
| **Stage, then commit** | One vector for each open share; three syncs | Chosen. The sender owns the share until the receiver has it on disk. |

## Decisions inside it

- **Presumed abort.** A sender with no record of a share answers "aborted". So the reservation needs no sync, which saves
  one of four. The exception is a sender that nobody has dialed since it started: a receiver could not ask it, so it syncs
  the reservation and redials. Reachability is observed, not configured, because a phone behind NAT may believe that it
  listens.
- **The credit is synced at once.** Letting the Ack ride on the next sync would save a second sync of the three. It would
  also stretch the window in which a vanished receiver blocks the sender's `leave` from one round trip to about a round.
  Profiling later put `fdatasync` at 9% of a small exchange's CPU, so the gain would have been small.
- **A last message, Forgotten.** Without it, a receiver that leaves right after a lost Ack strands the sender, and a
  dial-only receiver cannot know when to stop redialing.
- **One place ends operations.** Each awaited reply is a wait on its connection; an overdue wait closes the connection;
  closing aborts what was open. Timeouts, resets and protocol errors therefore share one path.

## Wrong guesses

- The high-water mark was first checked at the payload too. Two connections to one peer reorder payloads, so honest peers
  logged "share 7 is out of order". It is now checked only when a slot opens, and only a payload with a slot is staged.
- An Abort or Ack was at first final, whichever incarnation sent it. The simulator found that a clone can answer for an
  original that then commits. Such shares now stay dormant until the departure timeout.
- Retrying only at the next round looked harmless. Rounds keep their phase, so a dial-only peer found the one listener
  busy at the same moment of each of 400 rounds. A declined attempt now retries once after a random part of a round.

## Left open

A share in doubt with a peer that never returns blocks `leave` for good. Passing the doubt to an heir would need the
vanished peer to find that heir. Giving up after a timeout would lose the share if the peer returned. The mass is handed
over anyway, so the error is safe to ignore before an uninstall.
