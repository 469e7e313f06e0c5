"""A member's side of a group: its uploads and its copy of the estimate."""
