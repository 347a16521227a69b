"""A command line on which each subcommand is a function, with its docstring as the help."""

from __future__ import annotations

from argparse import ArgumentParser, Namespace
from collections.abc import Callable


class Subcommands:
    def __init__(self, description: str | None) -> None:
        self.parser = ArgumentParser(description=description)
        self.choices = self.parser.add_subparsers(required=True)

    def add(self, case: Callable[[Namespace], None]) -> ArgumentParser:
        options = self.choices.add_parser(case.__name__, help=case.__doc__)
        options.set_defaults(case=case)
        return options

    def run(self) -> None:
        args = self.parser.parse_args()
        args.case(args)
