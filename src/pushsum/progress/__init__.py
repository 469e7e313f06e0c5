"""How training steps reach the progress: their author, the owner that settles them, and their divisor."""
