"""How results spread: reports of heights, blocks, and catching up."""
