"""Read-only replay of disk format 2. Field order is the format; a field of type `Any` is read and not used."""
