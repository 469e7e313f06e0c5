"""How shares are added: offers, masked batches, push-sum among holders, and the owner that settles."""
