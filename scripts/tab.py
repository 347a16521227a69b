#!/usr/bin/env python3
"""Checks or times the client inside a browser's tab. scripts/page.py checks its page.

.ci/browsers .ci/web-servers scripts/tab.py check
.ci/browsers .ci/web-servers wide_area --line-mbit 20 -- scripts/tab.py time --servers 3000
"""

import argparse
import base64
import hashlib
import json
import os
import statistics
import subprocess
import time
import tomllib
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from bridges import (
    SITE,
    demand,
    demand_clean_logs,
    free_port,
    list_guards_sites,
    make_certificate,
    start_site,
)
from browsing.browser import CHROMIUM_FLAGS, NARROW, Tab, browser, query, wait_for
from browsing.desk import NEWEST
from browsing.visitor import SETTINGS, STORED, answer_if_asked, build_site, open_held
from testnet import Client, Document, Network, in_parallel, network

SAVED = "handed to your browser"
# Columns of /proc/net/tcp.
OWN_ADDRESS, PEER_ADDRESS = 1, 2
# Longer than a guard waits for a silent client.
LOCKED_S = 20
# Opens the link as a large crowd would let it, and presses Save as soon as that is there.
# A driver would take from the browser's one core.
STOPWATCH = f"""window.times = new Promise((resolve) => {{
  let shown, isAnswered;
  new MutationObserver(() => {{
    if (!isAnswered && {query("#welcome")}?.hidden === false) (isAnswered = true), {query("#unmetered")}.click();
    if ({query("#held")}?.hidden === false) {query("#open-held")}.click();
    const save = {query("#save")};
    if (!shown && save?.checkVisibility()) (shown = performance.now()), save.click();
    if ({query(NEWEST)}?.textContent.includes("{SAVED}")) resolve([shown, performance.now()]);
  }}).observe(document, {{subtree: true, attributes: true, childList: true}});
}})"""


@contextmanager
def held_to(cores: set[int]) -> Iterator[None]:
    """For the programs that are started meanwhile."""
    usual = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, usual)


def progress(tab: Tab) -> int:
    return int(tab.value(f"{query(f'{NEWEST} progress')}?.value ?? 0"))


@contextmanager
def frozen(tab: Tab) -> Iterator[None]:
    tab.driver.execute_cdp_cmd("Page.setWebLifecycleState", {"state": "frozen"})
    yield
    tab.driver.execute_cdp_cmd("Page.setWebLifecycleState", {"state": "active"})
    tab.driver.execute_cdp_cmd("Emulation.setFocusEmulationEnabled", {"enabled": True})


def serve_site(net: Network) -> str:
    """Over HTTPS, from where a browser opens no plain WebSocket."""
    port, folder = free_port(), build_site(net).parent
    start_site(net, "nginx", folder, port, "")
    words = [
        "openssl",
        "pkey",
        "-pubout",
        "-outform",
        "der",
        "-in",
        str(folder / "key"),
    ]
    pin = base64.b64encode(hashlib.sha256(subprocess.check_output(words)).digest())
    CHROMIUM_FLAGS.append(f"--ignore-certificate-errors-spki-list={pin.decode()}")
    return f"https://{SITE}:{port}/index.html"


def await_download(folder: Path, document: Document) -> None:
    def is_exact() -> bool:
        file = folder / "downloads/document"
        try:
            return hashlib.sha256(file.read_bytes()).hexdigest() == document.sha256
        except FileNotFoundError:
            return False

    wait_for(is_exact, "the exact file is saved")
    (folder / "downloads/document").unlink()


class Checks:
    def __init__(self, net: Network) -> None:
        self.net, publisher = net, net.client("newsroom")
        self.small, self.large = publisher.publish(100_000), publisher.publish(12 << 20)
        publisher.run("client", "stop")
        self.ports = list_guards_sites(net)
        self.url = serve_site(net)

    def linked(self, column: int = OWN_ADDRESS) -> set[int]:
        """The ports of the guards' sites that have a connection open."""
        rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
        site = bytes(map(int, reversed(SITE.split(".")))).hex().upper()
        ends = {row[column] for row in rows if row[3] == "01"}
        return {port for port in self.ports if f"{site}:{port:04X}" in ends}

    def load(self, tab: Tab, url: str) -> None:
        tab.go("about:blank")
        # Firefox keeps an unused connection to a site that offers HTTP/2, as Caddy does.
        ports = set(self.ports if tab.driver.name == "chrome" else self.ports[1::2])
        wait_for(
            lambda: not (self.linked() & ports or self.net.totals()["client_links"]),
            "leaving the page ends its links",
        )
        tab.go(url)

    def stored(self, tab: Tab) -> dict[str, bytes]:
        """What any other local file could read."""
        kept = tab.value(STORED).items()
        return {name.split()[-1]: bytes(it) for name, it in kept if type(it) is list}

    def names_a_guard(self, record: bytes) -> bool:
        file = tomllib.loads((self.net.dir / "network.toml").read_text())
        table = base64.b64decode(file["table"])
        return any(record[at : at + 32] in table for at in range(len(record) - 31))

    def served(self, tab: Tab, folder: Path) -> None:
        def visit(spent: bytes) -> bytes:
            """The record has the secret and the guards, and ends with the day and its cost."""
            self.load(tab, f"{self.url}#{self.small.key}")
            if not spent:
                tab.shows("#welcome", "Nothing connects until you answer")
                demand(not self.linked(PEER_ADDRESS), "a new visitor is asked first")
                answer_if_asked(tab)
            open_held(tab)
            tab.click("#save")
            await_download(folder, self.small)
            demand(self.linked(PEER_ADDRESS), f"{folder.name} saves a file over wss://")
            wait_for(lambda: self.stored(tab)["guards"][-1], "a visit is counted")
            wait_for(
                lambda: self.stored(tab)["guards"][-4:] != spent, "the visit is counted"
            )
            return self.stored(tab)["guards"]

        first = visit(b"")
        second = visit(first[-4:])
        demand(
            first[:-4] == second[:-4] and self.names_a_guard(first),
            "a second load has the same guards",
        )

    def from_disk(self, tab: Tab) -> None:
        def answer(passphrase: str, outcome: str) -> dict[str, bytes]:
            self.load(tab, (self.net.folder / "site/lanternshelf.html").as_uri())
            tab.shows("#sealing")
            tab.value(f"{query('#seal')}.value = {passphrase!r}")
            tab.click("#metered")
            if passphrase and outcome == "Connected":
                tab.shows("#question", "no bridges under that passphrase")
                tab.click("#question-yes")
            tab.shows("body", outcome)
            return self.stored(tab)

        answer("", "Connected")
        demand(not tab.value(STORED), "a file on the disk keeps nothing unasked")
        first = answer("caf\u00e9 by the harbour", "Connected")
        demand(
            not self.names_a_guard(first["guards"]),
            "under a passphrase, guards are sealed",
        )
        demand(SETTINGS not in tab.value(STORED), "the file stores no plain settings")
        answer("another passphrase", "not the passphrase")
        again = answer("cafe\u0301 by the harbour", "Connected")
        demand(again["salt"] == first["salt"], "only that passphrase brings them back")

    def locked(self, tab: Tab, folder: Path) -> None:
        self.load(tab, f"{self.url}#{self.large.key}")
        open_held(tab)
        tab.click("#save")
        wait_for(lambda: progress(tab), "the save begins")
        # A frozen tab reads nothing, so only the guard shows that it has hung up.
        demand(self.net.totals()["client_links"], "a guard has the tab's link")
        with frozen(tab):
            wait_for(
                lambda: not self.net.totals()["client_links"], "its guard hangs up"
            )
        await_download(folder, self.large)
        print("ok: a save outlasts a locked screen")


def check(net: Network) -> None:
    checks = Checks(net)
    for folder in (net.folder / "chromium", net.folder / "firefox"):
        with browser(folder.name, folder) as driver:
            tab = Tab(driver, "about:blank")
            checks.served(tab, folder)
            checks.from_disk(tab)
            # No driver can freeze a page in Firefox.
            if folder.name == "chromium":
                checks.locked(tab, folder)
    for folder in net.folder.glob("front*"):
        demand_clean_logs(folder)


def time_native(net: Network, home: Path, document: Document) -> float:
    client, start = Client(home), time.monotonic()
    net.cleanup.callback(client.run, "client", "stop")
    client.run("client", "start", "--network", net.dir / "network.toml")
    assert client.fetch(document) == "exact"
    seconds = time.monotonic() - start
    client.run("client", "stop")
    return seconds


def time_lock(tab: Tab, link: str) -> float:
    """From waking until the save has gained a quarter of a megabyte."""
    tab.go(link)
    wait_for(lambda: progress(tab))
    with frozen(tab):
        time.sleep(LOCKED_S)
    start = time.monotonic()
    time.sleep(1)
    before = progress(tab)
    wait_for(lambda: progress(tab) > before + 250_000)
    return time.monotonic() - start


def measure(net: Network, runs: int) -> None:
    def publish(sizes: list[int]) -> list[Document]:
        # A faster lane would not fit the line.
        publisher = net.client("desk", "--steady")
        documents = [*map(publisher.publish, sizes)]
        publisher.run("client", "stop")
        return documents

    # Each is fetched once, so that no courier has it in its cache.
    sizes = [[4 << 20], *[[1 << 20] * runs] * 3]
    documents = [it for some in in_parallel(publish, sizes) for it in some]
    figures = defaultdict(list)
    url = serve_site(net)
    for turn in range(runs):
        folder = net.folder / f"browser{turn}"
        figures["native_s"].append(
            time_native(net, net.folder / f"home{turn}", documents.pop())
        )
        with ExitStack() as stack:
            with held_to({max(os.sched_getaffinity(0))}):
                tab = Tab(
                    stack.enter_context(browser("chromium", folder)), "about:blank"
                )
            tab.resize(*NARROW)
            tab.driver.execute_cdp_cmd(
                "Page.addScriptToEvaluateOnNewDocument", {"source": STOPWATCH}
            )
            # A phone's browser is running already.
            time.sleep(5)
            for visit in ("first", "cached"):
                document = documents.pop()
                tab.go(f"{url}#{document.key}")
                for name, milliseconds in zip(["shown", "saved"], tab.value("times")):
                    figures[f"{visit}_{name}_s"].append(milliseconds / 1000)
                await_download(folder, document)
                tab.go("about:blank")
            if turn % 3 == 0:
                figures["after_lock_s"].append(
                    time_lock(tab, f"{url}#{documents[0].key}")
                )
    files = [net.folder / "site/index.html", *net.folder.glob("site/parts/*")]
    print(json.dumps({it.name.partition("-")[0]: it.stat().st_size for it in files}))
    for name, values in figures.items():
        print(
            f"{name}: {statistics.median(values):.2f}",
            sorted(round(it, 2) for it in values),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", choices=["check", "time"])
    parser.add_argument("--servers", type=int, default=12)
    parser.add_argument("--runs", type=int, default=5, help="for `time`")
    args = parser.parse_args()
    capacity = f"{max(12, 2240 // args.servers)}MiB"
    with network(args.servers, "--grace", "1h", "--capacity", capacity) as net:
        make_certificate(net)
        if args.job == "check":
            check(net)
        else:
            measure(net, args.runs)


if __name__ == "__main__":
    main()
