"""What is true: manifests, accounts and the author's log."""
