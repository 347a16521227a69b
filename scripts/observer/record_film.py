#!/usr/bin/env python3
"""As record_tab.py, but a busy tab is playing a film of 2 Mbit/s, which it fetches meanwhile:

.ci/browsers scripts/observer/record_film.py run.json --clients jog --activities fetch
"""

import sys
from collections.abc import Iterator
from contextlib import contextmanager

import record
from record_tab import TabRun

# That has put their folder on the path.
from browsing.browser import NARROW  # isort: skip
from browsing.film_samples import write_long_film  # isort: skip
from browsing.films import PLAYER  # isort: skip

SECONDS, KILOBITS = 90, 2000


class FilmRun(TabRun):
    def publish(self, author: record.Client, name: str, size: int) -> bytes:
        if size != self.shorter_file_bytes:
            return super().publish(author, name, size)
        film = write_long_film(self.folder / "film.mp4", SECONDS, KILOBITS)
        return self.program("publish", "--home", author.home, "--yes", film)

    def visit(self, client: record.Client) -> None:
        self.tab.resize(*NARROW)
        super().visit(client)

    @contextmanager
    def transfer(self, client: record.Client, activity: str) -> Iterator[None]:
        self.tab.click("#view")
        self.tab.until(f"{PLAYER}?.currentTime > 0")
        began = self.tab.value(f"{PLAYER}.currentTime")
        yield
        if self.tab.value(f"{PLAYER}.currentTime") < began + self.args.window:
            # A window in which little was decoded would flatter the result.
            print("the film stood still for most of a spell", file=sys.stderr)
            del client.windows[-record.WINDOWS_PER_SPELL :]
        self.tab.click("#viewer [aria-label^=Hide]")
        self.tab.until(f"!{PLAYER}")


if __name__ == "__main__":
    record.main(FilmRun)
