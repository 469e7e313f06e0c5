"""Who is there: neighbors, the owners that are alive, and the peers that have joined."""
