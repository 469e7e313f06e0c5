"""Fleet operation without a server: signed documents, model generations and metrics. Nothing here performs I/O."""
