#!/usr/bin/env python3
"""As record.py, with one tab of Chromium as the client. A busy tab is saving a file:

.ci/browsers scripts/observer/record_tab.py run.json --clients jog --activities fetch
"""

import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))

import record
from browsing.browser import Tab, browser, wait_for
from browsing.desk import NEWEST
from browsing.visitor import (
    answer_if_asked,
    build_site,
    choose_lane,
    open_held,
    serving,
)
from tab import held_to, progress
from testnet import Network


class TabRun(record.Run):
    watches_relays = False
    # A press of Cancel takes a while.
    shorter_file_bytes = 16 << 20

    def join(self, net: Path, client: record.Client) -> None:
        if client.publishes:
            return super().join(net, client)
        if self.args.clients != [client.lane] or self.args.activities != ["fetch"]:
            sys.exit("give one client, and --activities fetch")
        site = build_site(Network(self.folder, record.SERVERS, self.stack))
        origin = self.stack.enter_context(serving(site)).url
        self.link = f"{origin}/#{self.keys['fetch'].decode().strip()}"
        with held_to({int(it) for it in client.wrapper[-1].split(",")}):
            self.tab = Tab(
                self.stack.enter_context(browser("chromium", client.home)),
                "about:blank",
            )
        self.visit(client)
        owner = ["pgrep", "--full", f"NetworkService.*{client.home}"]
        (client.home / "pid").write_bytes(subprocess.check_output(owner))

    def visit(self, client: record.Client) -> None:
        self.tab.go("about:blank")
        everything = {"origin": self.link.partition("/#")[0], "storageTypes": "all"}
        self.tab.driver.execute_cdp_cmd("Storage.clearDataForOrigin", everything)
        client.started_at = time.time()
        self.tab.go(self.link)
        answer_if_asked(self.tab)
        open_held(self.tab)
        self.tab.shows("#item-name")
        if client.lane not in record.STEPS:
            choose_lane(self.tab, client.lane, starts_fast=False)
        time.sleep(10)

    def keep_fast(self, client: record.Client, seconds: float) -> None:
        first, last = record.STEPS[client.lane]
        if time.time() + seconds > client.started_at + last:
            self.visit(client)
        time.sleep(max(0, client.started_at + first - time.time()))

    @contextmanager
    def transfer(self, client: record.Client, activity: str) -> Iterator[None]:
        self.tab.click("#save")
        self.tab.shows(NEWEST)
        yield
        is_saving = self.tab.sees(f"{NEWEST} [aria-label^=Pause]")
        if not is_saving or progress(self.tab) >= self.shorter_file_bytes:
            sys.exit("the tab was not busy throughout, so this run is void")
        self.tab.click(f"{NEWEST} [aria-label^=Cancel]")
        wait_for(self.has_cancelled)

    def has_cancelled(self) -> bool:
        if self.tab.sees("#question-yes"):
            self.tab.click("#question-yes")
        return not self.tab.sees("#transfers")


if __name__ == "__main__":
    record.main(TabRun)
