"""A browser starts and stays in reach on a machine that is short of ports or processors."""

from __future__ import annotations

import os
import signal
import socket
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from unittest.mock import patch

from .browser import NARROW, Tab, browser

# Longer than Selenium waits by itself.
STALL_S = 32


@contextmanager
def taken_ports() -> Iterator[None]:
    """Every port that Selenium finds free is taken straight afterwards."""
    with socket.socket() as rival:
        rival.bind(("127.0.0.1", 0))
        find = "selenium.webdriver.common.utils.free_port"
        with patch(find, return_value=rival.getsockname()[1]):
            yield


def a_browser_outlasts_a_stall(name: str) -> None:
    with tempfile.TemporaryDirectory() as folder, browser(name, Path(folder)) as driver:
        tab, service = Tab(driver, "about:blank"), vars(driver)["service"]
        pid = driver.caps.get("moz:processID", service.process.pid)
        os.kill(pid, signal.SIGSTOP)
        threading.Timer(STALL_S, os.kill, [pid, signal.SIGCONT]).start()
        tab.resize(*NARROW)
        tab.until(f"innerWidth == {NARROW[0]}")
