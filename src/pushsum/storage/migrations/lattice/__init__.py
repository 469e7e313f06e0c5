"""The decoder of the lattice code, which only logs of disk format 1 contain. See docs/share-codec.md."""
