"""The policy that decides which mass moves where."""
