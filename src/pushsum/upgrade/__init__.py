"""Finishes the upgrade of directories of disk format 1 or 2. See journal/upgrade-to-labelled-shares.md."""
