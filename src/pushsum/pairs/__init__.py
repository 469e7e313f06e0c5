"""`mixing="pairs"`: entries reach a block by push-sum among all peers, with no batches, tree or masks."""
