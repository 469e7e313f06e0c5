"""Tools that test and measure swarms. Nothing that a phone runs imports this package."""
