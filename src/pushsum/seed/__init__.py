"""A dedicated seed: a public peer that connects members to each other, and holds no model and no weight."""
