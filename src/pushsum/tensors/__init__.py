"""Tensor schemas, flat-vector arithmetic and share codecs."""
