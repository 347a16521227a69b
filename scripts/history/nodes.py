"""Signals, wipes and starts the servers and stewards on this machine."""

from __future__ import annotations

import ipaddress
import os
import shutil
import signal
import socket
import subprocess
import time
import tomllib
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from testnet import PROGRAM, in_parallel, run

# A slowed process runs for a twentieth of the time, which is too often to pass for dead.
STOPPED_SECONDS, RUNNING_SECONDS = 0.95, 0.05
SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "resume": signal.SIGCONT}
FILLER, SPARE_BYTES = "filler", 32 << 20
START_TRIES, START_POLL_SECONDS = 600, 0.1


@dataclass(frozen=True)
class Nodes:
    """This machine's part of a network of `size` servers. A role is `servers` or `stewards`."""

    dir: Path
    size: int

    def folder(self, role: str, index: int) -> Path:
        return self.dir / role / str(index)

    def here(self, role: str, indexes: list[int]) -> list[int]:
        return [it for it in indexes if self.folder(role, it).exists()]

    def pid(self, role: str, index: int) -> int:
        """Checks the command line, since a process id may have been reused."""
        folder = self.folder(role, index)
        pid = int((folder / "pid").read_text())
        if str(folder.resolve()) not in Path(f"/proc/{pid}/cmdline").read_text().split(
            "\0"
        ):
            raise RuntimeError(f"{folder} is not running")
        return pid

    def is_running(self, role: str, index: int) -> bool:
        with suppress(OSError, RuntimeError, ValueError):
            return bool(self.pid(role, index))
        return False

    def favour(self, index: int) -> None:
        favour(self.pid("servers", index))

    def stutter(self, pids: list[int], seconds: float) -> None:
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            for verb, wait in [("resume", RUNNING_SECONDS), ("pause", STOPPED_SECONDS)]:
                for pid in pids:
                    os.kill(pid, SIGNALS[verb])
                time.sleep(wait)

    def act(self, verb: str, role: str, indexes: list[int]) -> None:
        """Does what `testnet fault` does, but for cuts."""
        folders = [self.folder(role, it) for it in indexes]
        if verb == "restart":
            in_parallel(start, folders)
        elif verb == "wipe":
            in_parallel(wipe, folders)
        else:
            for index in indexes:
                os.kill(self.pid(role, index), SIGNALS[verb])


class TestNodes(Nodes):
    """All of a network that `testnet up` made."""

    def act(self, verb: str, role: str, indexes: list[int]) -> None:
        fillers = [self.folder(role, it) / FILLER for it in indexes]
        if verb == "fill":
            in_parallel(fill, fillers)
        elif verb == "drain":
            in_parallel(Path.unlink, fillers)
        else:
            flags = ["--stewards"] * (role == "stewards")
            run("testnet", "fault", "--dir", self.dir, *flags, *verb.split(), *indexes)

    def give_disks(self, cleanup: ExitStack) -> None:
        """Moves each node to a file system of its own, which can then be filled."""
        run("testnet", "down", "--dir", self.dir)
        for folder in [*self.dir.glob("servers/*"), *self.dir.glob("stewards/*")]:
            old = folder.rename(self.dir / "moving")
            folder.mkdir()
            size = sum(it.stat().st_size for it in old.iterdir()) + SPARE_BYTES
            subprocess.check_call(
                ["mount", "-ttmpfs", f"-osize={size}", "none", folder]
            )
            cleanup.callback(subprocess.check_call, ["umount", "--lazy", folder])
            shutil.copytree(old, folder, dirs_exist_ok=True)
            shutil.rmtree(old)
        cleanup.callback(run, "testnet", "down", "--dir", self.dir)
        run("testnet", "up", "--dir", self.dir)

    def index_at(self, address: str) -> int:
        first = tomllib.loads((self.dir / "testnet.toml").read_text())["first"]
        this, zero = (ipaddress.ip_address(it.split(":")[0]) for it in [address, first])
        return int(this) - int(zero)


def favour(pid: int) -> None:
    """Lets a process go first on a full machine. Linux shares processors between sessions."""
    if os.getsid(pid) != pid:
        raise RuntimeError(f"process {pid} has no session of its own")
    Path(f"/proc/{pid}/autogroup").write_text("-20")


def start(folder: Path) -> None:
    """Returns once the server or steward listens."""
    role = folder.parent.name.removesuffix("s")
    with (folder / f"{role}.log").open("a") as log:
        command = [PROGRAM, role, "run", "--dir", str(folder.resolve())]
        subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
    listen = tomllib.loads((folder / f"{role}.toml").read_text())["listen"]
    host, port = listen.rsplit(":", 1)
    for _ in range(START_TRIES):
        with suppress(OSError), socket.create_connection((host, int(port)), timeout=1):
            return
        time.sleep(START_POLL_SECONDS)
    raise RuntimeError(f"{folder} did not start")


def fill(filler: Path) -> None:
    with suppress(OSError):
        filler.write_bytes(bytes(2 * SPARE_BYTES))


def wipe(folder: Path) -> None:
    if folder.parent.name == "stewards":
        (folder / "roster.toml").unlink(missing_ok=True)
    elif (folder / "blocks").exists():
        (folder / "notices").unlink(missing_ok=True)
        (folder / "spent").unlink(missing_ok=True)
        run("server", "reset", "--dir", folder, "--yes")
