# Secret randomness and sealed uploads

One Mersenne Twister gave a peer its ids and tokens, which it sends, and the seeds of its dither and blinding. Its state can be
recovered from its outputs. A running peer now passes `random.SystemRandom` to the core, and the simulator still passes a seeded
generator. Vectors are SHAKE-128 output for 128 new bits, since NumPy's generators are not cryptographic.

Three alternating `timeit` runs on a busy 32-core machine:

| Operation | Before | After |
|---|---|---|
| Dither for a million values | 0.8 to 1.6 ms | 5.4 to 5.5 ms |
| One `rng.random()` | 0.05 µs | 1.0 to 1.1 µs |
| Refusing a low-order public key | None | 10 µs |

That key check is three point doublings, not a comparison of the secret with zero. It is cheap enough for message validation, so
an owner refuses the offer before it passes the key on, and a member refuses an invitation before it commits.

## Sealed uploads

A sealed upload was only an XOR with a keystream, so one flipped bit gave other valid mass. It now has an HMAC-SHA-256 tag,
which is also the nonce. A 16-byte prefix marks the format, because uploads that 0.2 sealed are on disks and must still settle.
Without its prefix, a new upload decrypts with the old keystream to random bytes. Only the vector decoder then refuses it, which
is a weaker check than the tag. Delete that path when no such disk can return.
