#!/usr/bin/env python3
"""Installs the Debian package into an empty root, and uses it as a volunteer and a steward would.

Its server joins a test network, as the package's user and with its unit's command. A real Prometheus
scrapes that server and a steward, and the package's alert rules must fire for each fault, and be quiet
without one. No systemd runs, so the unit is only verified. It needs root, dpkg-dev, systemd and
Prometheus: `.ci/web-servers scripts/packaged.py`.
"""

from __future__ import annotations

import json
import re
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from testnet import PROGRAM, CommandError, Network, network, run

PATIENCE_S = 90
RESTARTS_REPORTED = 4
SERVERS = 12


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def wait_until(what: str, look: Callable[[], object], wanted: object = True) -> None:
    began, seen = time.monotonic(), None
    while time.monotonic() - began < PATIENCE_S:
        try:
            seen = look()
        except (OSError, CommandError) as error:
            seen = error
        if seen == wanted:
            print(f"ok after {time.monotonic() - began:.0f} s: {what}")
            return
        time.sleep(0.3)
    raise SystemExit(f"FAILED: {what}. Wanted {wanted}, and saw {seen}")


def keep_running(
    net: Network, command: list[str], user: int | None = None
) -> subprocess.Popen[bytes]:
    """Starts a process that ends with the network."""
    process = subprocess.Popen(command, user=user, stderr=subprocess.DEVNULL)
    net.cleanup.callback(process.wait)
    net.cleanup.callback(process.kill)
    return process


class Root:
    """A folder in which the package is installed."""

    def __init__(self, folder: Path) -> None:
        self.path = folder / "root"
        self.home = self.path / "var/lib/lanternshelf-server"
        for name in ("etc", "var/lib/dpkg"):
            (self.path / name).mkdir(parents=True)
        folder.chmod(0o755)
        script = str(Path(__file__).with_name("debian"))
        self.dpkg("--install", run(PROGRAM, folder, program=script).strip())
        self.user = self.home.stat().st_uid
        assert self.user != 0 and self.home.stat().st_mode & 0o077 == 0

    def dpkg(self, *arguments: str) -> None:
        apart = [f"--root={self.path}", f"--log={self.path}/dpkg.log"]
        # The root has no shell and no libraries, so this machine's serve.
        borrowed = ["--force-script-chrootless", "--force-depends"]
        run(*apart, *borrowed, *arguments, program="dpkg")

    def unit(self, role: str) -> str:
        """The role's unit, with its paths inside this root."""
        unit = self.path / f"lib/systemd/system/lanternshelf-{role}.service"
        return re.sub(r"/usr/bin/|/var/lib/", rf"{self.path}\g<0>", unit.read_text())

    def verify_units(self) -> None:
        for role in ("server", "steward"):
            unit = self.path.parent / f"lanternshelf-{role}.service"
            unit.write_text(self.unit(role))
            # B5012: these end the tries for a late disk, and hide blocks under /home.
            barred = r"(?m)^(Assert|Condition|ProtectHome=(yes|tmpfs))"
            assert not re.search(barred, self.unit(role)), "B5012"
            verify = ["systemd-analyze", "verify", "--man=no", str(unit)]
            said = subprocess.run(verify, capture_output=True, text=True, check=True)
            # A setting that systemd does not know is only a warning.
            assert unit.name not in said.stderr, said.stderr
            # The exposure is out of 100.
            run(
                "security",
                "--offline=yes",
                "--threshold=20",
                unit,
                program="systemd-analyze",
            )

    def server(self, *arguments: object) -> None:
        """Runs a `server` command as the package's user."""
        command = [
            self.path / "usr/bin/lanternshelf",
            "server",
            *arguments,
            "--dir",
            self.home,
        ]
        done = subprocess.run(
            list(map(str, command)),
            user=self.user,
            capture_output=True,
            text=True,
            check=False,
        )
        if done.returncode != 0:
            raise CommandError(done.stdout + done.stderr)


class Prometheus:
    """Runs the package's rules on `targets`, with every wait cut to a second."""

    def __init__(self, net: Network, root: Root, targets: list[str]) -> None:
        self.rules = (root.path / "usr/share/lanternshelf/alerts.yml").read_text()
        self.address = free_address()
        rules, settings = net.folder / "alerts.yml", net.folder / "prometheus.yml"
        rules.write_text(re.sub(r"(?m)^( +for:) .*", r"\1 1s", self.rules))
        run(
            "check",
            "rules",
            root.path / "usr/share/lanternshelf/alerts.yml",
            program="promtool",
        )
        job = {"job_name": "lanternshelf", "static_configs": [{"targets": targets}]}
        beat = {"scrape_interval": "1s", "evaluation_interval": "1s"}
        settings.write_text(
            json.dumps(
                {"global": beat, "rule_files": [str(rules)], "scrape_configs": [job]}
            )
        )
        flags = [
            f"--config.file={settings}",
            f"--storage.tsdb.path={net.folder}/history",
        ]
        keep_running(
            net, ["prometheus", *flags, f"--web.listen-address={self.address}"]
        )

    def ask(self, path: str) -> Any:
        return json.loads(get(f"{self.address}/api/v1/{path}"))["data"]

    def firing(self) -> set[str]:
        labels = [
            it["labels"]
            for it in self.ask("alerts")["alerts"]
            if it["state"] == "firing"
        ]
        return {
            " ".join([it["alertname"], *filter(None, [it.get("alarm")])])
            for it in labels
        }

    def start_time(self, target: str) -> float:
        """When the server at `target` last started, or 0 while it is down."""
        found = self.ask("query?query=lanternshelf_start_time_seconds")["result"]
        times = [it["value"][1] for it in found if it["metric"]["instance"] == target]
        return max(map(float, times), default=0)

    def has_restarted(self, target: str, since: float) -> bool:
        return self.start_time(target) > since

    def unknown_names(self) -> set[str]:
        """The metrics that the rules name, and no target serves."""
        named = set(re.findall(r"lanternshelf_steward_\w+", self.rules))
        return named - set(self.ask("label/__name__/values"))


def get(url: str) -> str:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://{url}", timeout=5) as reply:
        return str(reply.read().decode())


def serve_steward_metrics(net: Network) -> str:
    """Turns the first steward's metrics on, and gives their address."""
    address, settings = free_address(), net.dir / "stewards/0/steward.toml"
    text, count = re.subn(
        r"(?m)^# metrics = .*", f'metrics = "{address}"', settings.read_text()
    )
    assert count == 1, "they are off unless asked for"
    settings.write_text(text)
    fault_stewards(net, "kill", 0)
    fault_stewards(net, "restart", 0)
    return address


def fault_stewards(net: Network, verb: str, *indexes: int) -> None:
    run("testnet", "fault", "--dir", net.dir, verb, "--stewards", *indexes)


def admit(net: Network) -> None:
    for index in range(3):
        folder = net.dir / f"stewards/{index}"
        # The last may find it decided already.
        for application in json.loads(
            run("steward", "queue", "--json", "--dir", folder)
        ):
            run("steward", "approve", application["number"], "--dir", folder)


def check(net: Network) -> None:
    root = Root(net.folder)
    root.verify_units()
    steward_metrics, server_metrics = serve_steward_metrics(net), free_address()
    prometheus = Prometheus(net, root, [steward_metrics, server_metrics])

    public = net.folder / "network.toml"
    public.write_bytes((net.dir / "network.toml").read_bytes())
    public.chmod(0o644)
    own = [
        "--address",
        address := free_address(),
        "--listen",
        address,
        "--operator",
        "heron",
    ]
    root.server("init", "--network", public, "--metrics", server_metrics, *own)
    command = re.findall(r"(?m)^ExecStart=(.*)", root.unit("server"))[0]
    server = keep_running(net, command.split(), root.user)
    wait_until(
        "an unlisted server is reported", prometheus.firing, {"ServerAlarm unlisted"}
    )

    admit(net)
    wait_until("the package's server has joined", lambda: root.server("status"), None)
    root.server("check")
    wait_until("a sound network raises nothing", prometheus.firing, set())
    wait_until("every rule has its metrics", prometheus.unknown_names, set())
    labels = set(re.findall(r'(\w+)="', get(f"{steward_metrics}/metrics")))
    assert labels == {"house", "standing"}, f"metrics must name nobody: {labels}"

    for _ in range(RESTARTS_REPORTED):
        started = prometheus.start_time(server_metrics)
        time.sleep(1)  # Start times are in whole seconds.
        server.kill()
        server.wait()
        server = keep_running(net, command.split(), root.user)
        is_seen = partial(prometheus.has_restarted, server_metrics, started)
        wait_until("the restart is scraped", is_seen, True)
    wait_until(
        "a server that keeps crashing is reported (B5011)",
        lambda: "KeepsRestarting" in prometheus.firing(),
        True,
    )

    server.kill()
    fault_stewards(net, "kill", 1, 2)
    wanted = {"LanternshelfDown", "StewardsLackMajority", "StewardStatusFails"}
    wait_until(
        "dead stewards and a dead server are reported",
        lambda: prometheus.firing() & wanted,
        wanted,
    )

    root.dpkg("--purge", "lanternshelf")
    assert (root.home / "identity.key").exists(), "a purge keeps the key"


if __name__ == "__main__":
    with network(SERVERS, "--grace", "5s", "--capacity", "256MiB") as started:
        check(started)
