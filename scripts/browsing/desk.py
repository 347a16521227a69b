"""One person at the page: their client, folders and tab, and the steps that they often take."""

from __future__ import annotations

import json
import os
import subprocess
import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from selenium.webdriver.common.keys import Keys
from selenium.webdriver.remote.webdriver import WebDriver
from testnet import PROGRAM, Network, run

from .browser import Tab, every, query
from .line import Line

NEWEST = "#transfers > li:first-child"
MEGABYTE = 1_000_000
USUAL_BROWSERS = ("chromium", "firefox")
BROWSERS = (*USUAL_BROWSERS, "webkit")


class Desk:
    def __init__(
        self,
        net: Network,
        driver: WebDriver,
        publisher: Path,
        lane: str,
        proxy: Line | None,
        starts_fast: bool,
    ) -> None:
        """`publisher` is the home of a fast client. The desk's own goes through `proxy`."""
        self.net, self.publisher, self.proxy = net, publisher, proxy
        self.folder = Path(tempfile.mkdtemp(dir=net.folder, prefix="desk"))
        self.home, self.files = self.folder / "home", self.folder / "in"
        self.downloads = self.subfolder("Downloads")
        self.keys: list[str] = []
        net.cleanup.callback(self.stop)
        self.first_link = self.link(
            *("--network", net.dir / "network.toml", "--lane", lane),
            *("--downloads", self.downloads),
            *(("--socks5", proxy.address) if proxy else ()),
            *(["--no-steady"] if starts_fast else ["--pass", net.dir / "publish.pass"]),
        )
        self.origin = self.first_link.partition("/#")[0]
        self.tab = Tab(driver, self.first_link)
        self.tab.shows("#connection", "Connected")

    def link(self, *options: object) -> str:
        """Starts the client if need be, with the desk's folder as the user's home."""
        command = [PROGRAM, "open", "--home", self.home, "--no-browser", *options]
        # Most checks count on the lane's own rate.
        command += [] if "--no-steady" in options else ["--steady"]
        return subprocess.check_output(
            [str(it) for it in command],
            env={**os.environ, "HOME": str(self.folder)},
            stderr=subprocess.DEVNULL,
            text=True,
        ).strip()

    def reopen(self, lane: str, *options: object, state: str = "Connected") -> None:
        """Stops the client, and opens it again without naming a save folder."""
        self.stop()
        self.tab.shows("#locked")
        self.tab.go("about:blank")
        self.tab.go(self.link("--lane", lane, *options))
        self.tab.shows("#page")
        self.tab.shows("#connection", state)

    def call(self, name: str, **body: object) -> Any:
        """Asks the client what the page would."""
        request = f"""{{method: "POST", body: {json.dumps(json.dumps(body))}, headers: {{
          "Content-Type": "application/json", Authorization: `Bearer ${{sessionStorage.token}}`}}}}"""
        return self.tab.value(
            f"fetch('/api/{name}', {request}).then((it) => it.json())"
        )

    def tidy(self) -> None:
        """Empties the list of transfers, and loads the page afresh."""
        self.tab.activate()
        for it in self.call("state")["transfers"]:
            action = "clear" if it["phase"] == "done" else "cancel"
            self.call("steer", transfer=it["id"], action=action)
        self.tab.go(self.tab.value("location.origin"))
        self.tab.shows("#connection", "Connected")

    def troubles(self) -> list[str]:
        """What went wrong unseen since `tidy`."""
        return list(self.tab.value("window.troubles"))

    def stop(self) -> None:
        run("client", "stop", "--home", self.home)

    @contextmanager
    def cut_off(self) -> Iterator[None]:
        """Drops the client's connection. Transfers wait for 60 s before they fail."""
        assert self.proxy
        self.proxy.is_cut = True
        try:
            yield
        finally:
            self.proxy.is_cut = False

    def subfolder(self, name: str) -> Path:
        (self.folder / name).mkdir()
        return self.folder / name

    def write(self, name: str, content: bytes) -> Path:
        path = self.files / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
        return path

    def publish(self, path: Path, *options: str) -> str:
        key = run("publish", "--home", self.publisher, "--yes", path, *options).strip()
        self.keys.append(key)
        return key

    def look_up(self, text: str) -> None:
        self.tab.click("#fetch-tab")
        self.tab.fill("#key", text)
        self.tab.until(f"!{query('#key')}.value")
        self.tab.shows("#item-name")

    def start(self, button: str = "#save") -> None:
        rows = f"{every('#transfers > li')}.length"
        count = self.tab.value(rows)
        self.tab.click(button)
        self.tab.until(f"{rows} > {count}")

    def save(self, button: str = "#save") -> None:
        self.start(button)
        self.tab.shows(NEWEST, "Verified and saved")

    def progress(self) -> int:
        return int(self.tab.value(f"{query(f'{NEWEST} progress')}.value"))

    def reach(self, count: int) -> None:
        self.tab.until(f"{query(f'{NEWEST} progress')}.value >= {count}")

    def steer(self, label: str) -> None:
        self.tab.click(f"{NEWEST} [aria-label^={label!r}]")

    def pick(self, button: str, path: Path) -> None:
        self.tab.click(button)
        self.tab.until(f"{query('#picker-path')}.value")
        self.tab.fill("#picker-path", str(path))
        if path.is_dir():
            self.tab.click("#picker-here")
        else:
            self.tab.press(Keys.ENTER)
        self.tab.until(f"!{query('#picker')}.open")

    def save_in(self, folder: Path) -> None:
        self.pick("#save-in", folder)
        self.tab.shows("#save-folder", folder.name)

    def review(self, path: Path) -> None:
        self.tab.click("#publish-tab")
        if self.tab.sees("#back"):
            self.tab.click("#back")
        self.pick("#choose", path)
        self.tab.shows("#summary", path.name)

    def confirm(self) -> str:
        self.start("#confirm")
        self.tab.shows(f"{NEWEST} code")
        self.keys.append(self.tab.text(f"{NEWEST} code"))
        return self.keys[-1]


Case = Callable[[Desk], None]


@dataclass
class Suite:
    """Cases that run in turn at one desk."""

    lane: str
    cases: Sequence[Case]
    can_be_cut: bool = False
    # A steady client takes up a new feed only every half minute.
    starts_fast: bool = False
    # For cases that break a part of it.
    has_own_network: bool = False
    is_at_site: bool = False
    # It takes minutes, and runs only when a case is named.
    is_slow: bool = False
    browsers: Sequence[str] = USUAL_BROWSERS
