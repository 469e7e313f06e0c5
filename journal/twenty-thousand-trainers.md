# Do 20,000 trainers make a step a round?

**The questions.** One machine holds about 400 small trainers, or 30 with 5M parameters, so it cannot answer these.

1. Do 2,000 trainers keep their rate if none is public, also through an outage? (16 machines of 8 cores.)
2. Do 1,000 trainers with 5M parameters, whose tree and spread are deeper than those of 24? (24 machines.)
3. Do 20,000 with churn and slow peers, and what stands in the way? (128 machines.)
4. How long does the reference average take at 20,000? (256 machines.)
