"""The messages that peers exchange, with their valid ranges, and the group configuration that they carry."""
