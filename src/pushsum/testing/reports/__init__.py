"""Self-contained HTML reports. A running peer never imports this package."""
