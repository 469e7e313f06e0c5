"""Entry point of `python -m pushsum`."""

from pushsum.cli.main import main

if __name__ == "__main__":
    main(prog_name="pushsum")
