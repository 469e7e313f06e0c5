"""Coding of vectors: quantization, packing, sketches and the lattice code. No I/O."""
