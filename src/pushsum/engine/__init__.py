"""The averaging protocol as one object, and the handover before a stop."""
