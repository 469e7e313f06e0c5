"""Serverless model averaging by durable, mass-conserving push-sum gossip."""
