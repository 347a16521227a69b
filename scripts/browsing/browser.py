"""Drives Chromium, Firefox and WebKit by WebDriver, with real mouse and keyboard events."""

from __future__ import annotations

import json
import math
import os
import shutil
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from selenium import webdriver
from selenium.webdriver.common.actions.action_builder import ActionBuilder
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.remote.webdriver import WebDriver

PATIENCE_S = float(os.environ.get("PATIENCE", "150"))
# Two clicks nearer than this, in time and place, are a double click.
DOUBLE_CLICK_S, DOUBLE_CLICK_PIXELS = 0.7, 12
WIDE, NARROW = (1200, 900), (390, 800)

CHROMIUM_FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-dev-shm-usage",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
]
FIREFOX_SETTINGS: dict[str, bool | int] = {
    "network.dns.disabled": True,
    "network.trr.mode": 5,
    "network.proxy.type": 0,
    "network.captive-portal-service.enabled": False,
    "network.connectivity-service.enabled": False,
    "browser.download.folderList": 2,
    "browser.download.alwaysOpenPanel": False,
    "media.autoplay.default": 0,
}
# Keeps what a user would not see: exceptions, and requests that the page's policy blocked.
WATCH = """
window.troubles = [];
addEventListener("error", (it) => troubles.push(it.message));
addEventListener("unhandledrejection", (it) => troubles.push(`${it.reason} ${it.reason.stack}`));
addEventListener("securitypolicyviolation", (it) => troubles.push(`blocked ${it.blockedURI}`));
"""
# Swallows a click whose element has moved from under the pointer. `missed()` then says so.
CATCH_MISS = """((find) => {
  const end = new AbortController();
  let hasMissed = false;
  const judge = (event) => {
    const box = find()?.getBoundingClientRect(), {clientX: x, clientY: y} = event;
    hasMissed ||= !(box && box.left - 1 <= x && x <= box.right && box.top - 1 <= y && y <= box.bottom);
    if (!hasMissed) return;
    event.preventDefault();
    event.stopImmediatePropagation();
  };
  for (const kind of ["mousedown", "mouseup", "click"]) {
    addEventListener(kind, (it) => it.isTrusted && judge(it), {capture: true, once: true, signal: end.signal});
  }
  window.missed = () => (end.abort(), hasMissed);
})"""


class Tab:
    """One page, in a window of its own."""

    def __init__(self, driver: WebDriver, url: str) -> None:
        self.driver = driver
        driver.switch_to.new_window("window")
        self.handle = driver.current_window_handle
        self.last_click = (0.0, (0, 0))
        self.resize(*WIDE)
        self.go(url)

    def activate(self) -> None:
        self.driver.switch_to.window(self.handle)

    def go(self, url: str) -> None:
        self.driver.get(url)
        self.driver.execute_script(WATCH)

    def value(self, expression: str) -> Any:
        return self.driver.execute_script(f"return {expression}")

    def text(self, selector: str = "body") -> str:
        return str(self.value(f"{query(selector)}?.innerText ?? ''"))

    def texts(self, selector: str) -> list[str]:
        return list(self.value(f"{every(selector)}.map((it) => it.innerText)"))

    def sees(self, selector: str) -> bool:
        return bool(self.value(f"{query(selector)}?.checkVisibility()"))

    def has_focus(self, selector: str) -> bool:
        return bool(self.value(f"document.activeElement.matches({selector!r})"))

    def until(self, expression: str) -> None:
        wait_for(lambda: self.value(f"Boolean({expression})"), expression)

    def shows(self, selector: str, words: str = "") -> None:
        element = query(selector)
        has_words = f"{element}.innerText.includes({json.dumps(words)})"
        self.until(f"{element}?.checkVisibility() && {has_words}")

    def click(self, selector: str) -> None:
        """Aims again if the page moves first, as it does when a warning appears."""

        def has_hit() -> bool:
            point = self.aim(selector)
            self.value(f"{CATCH_MISS}(() => {query(selector)})")
            self.click_at(point)
            return not self.value("window.missed?.()")

        wait_for(has_hit, f"a click on {selector}")

    def double_click(self, selector: str, gap_s: float = 0.25) -> None:
        """The second click lands on whatever is under the pointer by then."""
        self.click_at(self.aim(selector), again_after_s=gap_s)

    def aim(self, selector: str) -> tuple[int, int]:
        """The element's middle, once it is in view and a click there would count as a first."""
        self.shows(selector)
        clicked_at, clicked = self.last_click
        while True:
            x, y = self.value(
                f"""((it) => {{
                  it.scrollIntoView({{block: "center"}});
                  const box = it.getBoundingClientRect();
                  return [box.x + box.width / 2, box.y + box.height / 2].map(Math.floor);
                }})({query(selector)})"""
            )
            is_near = math.dist((x, y), clicked) < DOUBLE_CLICK_PIXELS
            if not is_near or time.monotonic() > clicked_at + DOUBLE_CLICK_S:
                self.last_click = (clicked_at, (x, y))
                return x, y
            time.sleep(0.05)

    def click_at(self, point: tuple[int, int], again_after_s: float = 0) -> None:
        actions = ActionBuilder(self.driver, duration=0)
        pointer: Any = actions.pointer_action
        pointer.move_to_location(*point).click()
        if again_after_s:
            pointer.pause(again_after_s).click()
        actions.perform()
        self.last_click = (time.monotonic(), point)

    def press(self, *keys: str) -> None:
        webdriver.ActionChains(self.driver).send_keys(*keys).perform()

    def control(self, letter: str) -> None:
        keys = webdriver.ActionChains(self.driver).key_down(Keys.CONTROL)
        keys.send_keys(letter).key_up(Keys.CONTROL).perform()

    def paste(self, selector: str, text: str, *, replace: bool = False) -> None:
        """Through the clipboard, after whatever the field holds."""
        self.shows(selector)
        self.driver.execute_script(
            """const source = Object.assign(document.createElement("textarea"), {id: "source", value: arguments[0]});
            source.autocomplete = "off"; // Or Chromium writes its text to the disk.
            (document.querySelector("dialog[open]") ?? document.body).append(source);
            source.focus();
            source.select();""",
            text,
        )
        self.control("c")
        self.driver.execute_script(
            f"""document.getElementById("source").remove();
            const field = {query(selector)};
            field.focus();
            field.setSelectionRange(arguments[0] ? 0 : field.value.length, field.value.length);""",
            replace,
        )
        self.control("v")

    def fill(self, selector: str, text: str) -> None:
        self.paste(selector, text, replace=True)

    def resize(self, width: int, height: int) -> None:
        """Sets the page's own size, since a window cannot be as narrow as a phone."""
        if isinstance(self.driver, webdriver.Chrome):
            # With BiDi, its driver would keep a copy of every WebSocket frame.
            size = {
                "width": width,
                "height": height,
                "deviceScaleFactor": 0,
                "mobile": False,
            }
            self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", size)
            return self.until(f"innerWidth == {width}")
        if isinstance(self.driver, webdriver.WebKitGTK):
            self.driver.set_window_size(width, height)
            return
        self.driver.browsing_context.set_viewport(
            context=self.handle, viewport={"width": width, "height": height}
        )

    def screenshot(self, path: Path) -> None:
        """Of the whole page."""
        size = self.value("[innerWidth, innerHeight]")
        self.resize(size[0], self.value("document.documentElement.scrollHeight"))
        self.driver.save_screenshot(str(path))
        self.resize(*size)

    def check_accessibility(self) -> None:
        """Runs axe-core, from $AXE, on the page as it is now."""
        if not self.value("'axe' in window"):
            self.driver.execute_script(Path(os.environ["AXE"]).read_text())
        violations = self.value(
            """axe.run({preload: false, resultTypes: ["violations"]}).then(({violations}) =>
              violations.flatMap(({id, nodes}) => nodes.map((it) => `${id}: ${it.html}`)))"""
        )
        assert not violations, violations

    def check_fit(self) -> None:
        """Nothing sticks out of a phone's screen, and no name is squeezed. Tables scroll."""
        self.resize(*NARROW)
        self.until(f"innerWidth == {NARROW[0]}")
        unfit = self.value(
            f"""{every("body :not(.cells *)")}.filter((it) => {{
              const box = it.getBoundingClientRect();
              return it.checkVisibility() && (box.right > innerWidth || (it.matches(".name") && box.width < 200));
            }}).map((it) => it.outerHTML.slice(0, 200))"""
        )
        assert not unfit, unfit[:3]
        assert self.value("document.documentElement.scrollWidth <= innerWidth")
        self.resize(*WIDE)


def query(selector: str) -> str:
    return f"document.querySelector({json.dumps(selector)})"


def every(selector: str) -> str:
    return f"[...document.querySelectorAll({json.dumps(selector)})]"


def wait_for(holds: Callable[[], object], what: str = "") -> None:
    """Asks less often as the wait grows, which leaves the cores to the browsers."""
    start = time.monotonic()
    while not holds():
        waited = time.monotonic() - start
        assert waited < PATIENCE_S, f"never true: {what}"
        time.sleep(min(0.01 + waited / 20, 0.2))


def program(*names: str) -> str:
    found = next(filter(None, map(shutil.which, names)), None)
    if found is None:
        raise SystemExit(f"{names[0]} is not on PATH. `.ci/browsers` installs it.")
    return found


@contextmanager
def browser(name: str, folder: Path) -> Iterator[WebDriver]:
    """It reaches only loopback, and writes only under `folder`."""
    for part in ("profile", "downloads"):
        (folder / part).mkdir(parents=True)
    environment = {**os.environ, "HOME": str(folder / "profile")}
    start = {"chromium": chromium, "firefox": firefox, "webkit": webkit}[name]
    with ExitStack() as cleanup:
        if name == "webkit":
            environment["DISPLAY"] = cleanup.enter_context(unseen_screen())
            # Its threads that paint through OpenGL can crash in Mesa's software driver.
            environment["WEBKIT_SKIA_ENABLE_CPU_RENDERING"] = "1"
        port = cleanup.enter_context(kept_port())
        driver = cleanup.enter_context(start(folder, environment, port))
        # Selenium would give up on a busy browser sooner than we do.
        executor: Any = driver.command_executor
        executor.client_config.timeout = PATIENCE_S
        executor.client_config.websocket_timeout = PATIENCE_S
        driver.set_script_timeout(PATIENCE_S)
        yield driver


@contextmanager
def kept_port() -> Iterator[int]:
    """A port that a driver can listen on, and that the system gives to nobody else meanwhile."""
    with socket.socket() as keeper:
        keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        keeper.bind(("127.0.0.1", 0))
        yield keeper.getsockname()[1]


def chromium(folder: Path, environment: dict[str, str], port: int) -> WebDriver:
    options = webdriver.ChromeOptions()
    options.binary_location = program("chromium", "chromium-browser", "google-chrome")
    # Its sandbox does not start as root.
    as_root = ["--no-sandbox"] * (os.geteuid() == 0)
    for flag in (*CHROMIUM_FLAGS, *as_root, f"--user-data-dir={folder / 'profile'}"):
        options.add_argument(flag)
    downloads = {"download.default_directory": str(folder / "downloads")}
    options.add_experimental_option("prefs", downloads)
    service = webdriver.ChromeService(program("chromedriver"), port, env=environment)
    return webdriver.Chrome(options, service)


def firefox(folder: Path, environment: dict[str, str], port: int) -> WebDriver:
    options = webdriver.FirefoxOptions()
    options.binary_location = program("firefox-esr", "firefox")
    options.enable_bidi = True
    for flag in ("-headless", "-profile", str(folder / "profile")):
        options.add_argument(flag)
    for name, value in FIREFOX_SETTINGS.items():
        options.set_preference(name, value)
    options.set_preference("browser.download.dir", str(folder / "downloads"))
    service = webdriver.FirefoxService(program("geckodriver"), port, env=environment)
    # Selenium's choice of a port may be taken before Firefox has started.
    service.service_args = ["--websocket-port", "0"]
    return webdriver.Firefox(options, service)


def webkit(folder: Path, environment: dict[str, str], port: int) -> WebDriver:
    """WebKitGTK, which has Safari's engine. Its windows share a storage that lasts as long as it runs."""
    options = webdriver.WebKitGTKOptions()
    # The driver starts Debian's MiniBrowser by itself.
    settings = folder / "profile/.config"
    settings.mkdir()
    downloads = f'XDG_DOWNLOAD_DIR="{folder / "downloads"}"\n'
    (settings / "user-dirs.dirs").write_text(downloads)
    service = webdriver.WebKitGTKService(
        program("WebKitWebDriver"), port, env=environment
    )
    return webdriver.WebKitGTK(options, service)


@contextmanager
def unseen_screen() -> Iterator[str]:
    """Gives the name of a display, for a browser that cannot do without one."""
    size = ["-screen", "0", "1600x1200x24"]
    command = [program("Xvfb"), "-displayfd", "1", "-nolisten", "tcp", *size]
    # It complains of each number that is taken, and goes on to the next.
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    ) as server:
        assert server.stdout
        try:
            yield f":{server.stdout.readline().strip()}"
        finally:
            server.terminate()
