"""A whole peer on labelled shares: the engine, the overlay and the application's calls. It performs no I/O."""
