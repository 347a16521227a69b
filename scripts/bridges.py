#!/usr/bin/env python3
"""Runs bridges and guards behind real Caddy and nginx, with the settings that the program prints.

It checks that a reader gets exact bytes, that a prober sees only the site, and that no log names
the reader or the secret path. With --blocked, as root, the reader is in a network namespace where
every address in the roster is dropped, and fetches are timed against direct ones.
"""

import argparse
import base64
import http.client
import os
import re
import socket
import ssl
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from testnet import PROGRAM, Client, Document, Network, network, run

UPGRADE = {
    "Connection": "upgrade",
    "Upgrade": "websocket",
    "Sec-WebSocket-Version": "13",
    "Sec-WebSocket-Key": "A" * 22 + "==",
}
SITE, READER = "127.0.0.77", "127.0.0.1"
BLOCKED_GROUP = 1


def demand(holds: object, what: str) -> None:
    if not holds:
        sys.exit(f"FAILED: {what}")
    print(f"ok: {what}", flush=True)


def await_truth(holds: Callable[[], object], what: str) -> None:
    limit = time.monotonic() + 60
    while not (outcome := holds()) and time.monotonic() < limit:
        time.sleep(0.2)
    demand(outcome, what)


def free_port() -> int:
    with socket.create_server((SITE, 0)) as listener:
        return int(listener.getsockname()[1])


@dataclass
class Bridge:
    server: str
    folder: Path
    port: int
    path: str
    process: subprocess.Popen[bytes]

    def answer(self, path: str, headers: dict[str, str]) -> object:
        link = http.client.HTTPSConnection(
            SITE,
            self.port,
            context=ssl.create_default_context(),
            source_address=(SITE, 0),
        )
        link.request("GET", path, headers=headers)
        reply = link.getresponse()
        kept = [it for it in reply.getheaders() if it[0] != "Date"]
        return reply.status, kept, reply.read()


def spawn(
    net: Network, folder: Path, port: int, *command: object
) -> subprocess.Popen[bytes]:
    own = {"XDG_DATA_HOME": str(folder), "XDG_CONFIG_HOME": str(folder)}
    with (folder / "output.log").open("ab") as log:
        process = subprocess.Popen(
            [*map(str, command)], stdout=log, stderr=log, env=os.environ | own
        )
    net.cleanup.callback(process.wait)
    net.cleanup.callback(process.kill)
    while process.poll() is None:
        with socket.socket() as probe:
            probe.bind((SITE, 0))
            if probe.connect_ex((SITE, port)) == 0:
                return process
        time.sleep(0.05)
    sys.exit((folder / "output.log").read_text())


def make_certificate(net: Network) -> None:
    pem, key = net.folder / "pem", net.folder / "key"
    words = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=site -days 2"
    words += f" -addext subjectAltName=IP:{SITE} -addext basicConstraints=CA:false"
    command = [*words.split(), "-out", str(pem), "-keyout", str(key)]
    subprocess.run(command, check=True, capture_output=True)
    os.environ["SSL_CERT_FILE"] = str(pem)


def start_site(
    net: Network, server: str, folder: Path, port: int, printed: str
) -> None:
    """Serves `folder`/site over HTTPS, with the `printed` settings added."""
    pem, key, settings = net.folder / "pem", net.folder / "key", folder / "settings"
    command: list[object] = [server]
    if server == "caddy":
        options = "\n{\nadmin off\nauto_https disable_redirects\n"
        options += f"default_bind {SITE}\n"
        own = f"tls {pem} {key}\nroot * {folder}/site\nfile_server\n@lanternshelf {{"
        text = printed.replace("\n{\n", options).replace("@lanternshelf {", own)
        command += ["run", "--adapter", "caddyfile", "--config", settings]
    else:
        kinds = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        text = f"""daemon off; master_process off; pid nginx.pid; events {{}}
            error_log stderr; http {{ access_log access.log;
            {" ".join(f"{it}_temp_path temp;" for it in kinds)}
            server {{ listen {SITE}:{port} ssl; root site;
            error_page 500 502 503 504 /50x.html; location = /50x.html {{ return 200; }}
            ssl_certificate {pem}; ssl_certificate_key {key}; {printed} }} }}"""
        command += ["-e", "stderr", "-p", folder, "-c", settings]
    settings.write_text(text)
    spawn(net, folder, port, *command)


def start_bridge(net: Network, server: str, guard: int) -> Bridge:
    folder, port, inner = net.folder / server, free_port(), free_port()
    place = ["--dir", folder]
    site = ["--site", f"https://{SITE}:{port}", "--listen", f"{SITE}:{inner}"]
    run("bridge", "init", *place, *site, "--guard", net.server_dir(guard))
    printed = run("bridge", "web-server", server, *place)
    process = spawn(net, folder, inner, PROGRAM, "bridge", "run", *place)
    start_site(net, server, folder, port, printed)
    path = re.findall("/[0-9a-f]{32}", printed)[0]
    (folder / "line").write_text(run("bridge", "line", *place))
    return Bridge(server, folder, port, path, process)


def put_behind(net: Network, server: str, guard: int) -> int:
    """Gives a guard a site, as the volunteers' guide says, and returns that site's port."""
    folder, port, place = (
        net.folder / f"front{guard}",
        free_port(),
        net.server_dir(guard),
    )
    with (place / "server.toml").open("a") as settings:
        settings.write(f'web_address = "https://{SITE}:{port}/lanternshelf"\n')
    demand("does not lead here" in findings(net, guard), "a missing site is noticed")
    folder.mkdir()
    start_site(
        net, server, folder, port, run("server", "web-server", server, "--dir", place)
    )
    return port


def findings(net: Network, guard: int) -> str:
    words = [PROGRAM, "server", "check", "--dir", str(net.server_dir(guard))]
    return subprocess.run(words, capture_output=True, text=True, check=False).stdout


def list_guards_sites(net: Network) -> list[int]:
    """Puts every guard behind a site, and those in the roster and the network's file."""
    guards = range(0, net.size, 3)
    ports = [put_behind(net, ["caddy", "nginx"][it % 2], it) for it in guards]
    for guard in guards:
        run("server", "apply", "--dir", net.server_dir(guard))
    for steward in (0, 1):
        place = ["--dir", net.dir / f"stewards/{steward}"]
        shown = run("steward", "queue", *place).count(f'to "wss://{SITE}:')
        demand(shown == len(guards), "a steward sees each web address")
        run("steward", "approve", "1-99", *place)
    await_truth(
        lambda: all("Browsers reach" in findings(net, it) for it in guards),
        "each guard answers at its listed site",
    )
    file = net.dir / "network.toml"

    def is_exported() -> bool:
        run("steward", "export", *place, "--output", file)
        table = base64.b64decode(tomllib.loads(file.read_text())["table"])
        return table.count(b"wss://") == len(guards)

    await_truth(is_exported, "the network's file has the web addresses")
    return ports


def demand_clean_logs(folder: Path, secret: str = READER) -> None:
    logs = [it.read_text() for it in folder.glob("*.log")]
    found = re.findall(rf".*(?:{READER}|{secret})\b.*", "".join(logs))
    demand(
        logs and not found,
        f"the logs in {folder.name} name no reader {found[:1] or ''}",
    )


def check(net: Network, bridge: Bridge, document: Document) -> None:
    name = bridge.server
    reader = net.client("desk", "--bridges", str(bridge.folder / "line"))
    demand(reader.fetch(document) == "exact", f"{name} carries a fetch")
    usual = bridge.answer("/no-such-page", {})
    probes = [bridge.answer(bridge.path[:-1], UPGRADE), bridge.answer(bridge.path, {})]
    demand(probes == [usual] * 2, f"{name} shows a prober only the site")
    log, line = (
        ("access.log", "/no-such-page")
        if name == "nginx"
        else ("output.log", "serving")
    )
    await_truth(
        lambda: line in (bridge.folder / log).read_text(), f"{name} keeps a log"
    )
    bridge.process.kill()
    await_truth(
        lambda: (
            "502" in reader.run("client", "status", "--json").partition("obstacles")[2]
        ),
        f"the reader learns that {name}'s bridge is down",
    )
    reader.run("client", "stop")
    demand_clean_logs(bridge.folder, bridge.path)


def compare(net: Network, bridges: list[Bridge], publisher: Client) -> None:
    rules = f"""table ip censor {{ chain out {{ type filter hook output priority 0;
        meta skgid {BLOCKED_GROUP} ip daddr != {SITE} drop; }}; }}"""
    subprocess.run(["nft", "-f", "-"], input=rules.encode(), check=True)
    ways: dict[str, list[object]] = {"direct": []}
    ways |= {it.server: ["--bridges", it.folder / "line"] for it in bridges}

    def start(home: Path, group: int, *flags: object) -> bool:
        net.cleanup.callback(run, "client", "stop", "--home", home)
        words = [PROGRAM, "client", "start", "--home", home, *flags]
        words += ["--network", net.dir / "network.toml"]
        done = subprocess.run(
            [*map(str, words)], group=group, capture_output=True, check=False
        )
        return done.returncode == 0

    demand(
        not start(net.folder / "cut", BLOCKED_GROUP), "the block stops a direct reader"
    )
    for lane, size in [("reader", 8 << 20), ("desk", 8 << 20), ("newsroom", 64 << 20)]:
        document = publisher.publish(size)
        for turn, (way, flags) in enumerate([*ways.items()] * 3):
            reader = Client(net.folder / f"{lane}{turn}")
            start(reader.home, BLOCKED_GROUP if flags else 0, "--lane", lane, *flags)
            began, outcome = time.monotonic(), reader.fetch(document)
            seconds = time.monotonic() - began
            demand(
                outcome == "exact", f"{size >> 20} MiB, {lane}, {way}: {seconds:.2f} s"
            )
            reader.run("client", "stop")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--blocked", action="store_true")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.inside:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    elif args.blocked:
        os.execvp("unshare", ["unshare", "-n", sys.executable, __file__, "--inside"])
    with network(12) as net:
        make_certificate(net)
        bridges = [start_bridge(net, "caddy", 0), start_bridge(net, "nginx", 3)]
        publisher = net.client("newsroom" if args.inside else "desk")
        if args.inside:
            compare(net, bridges, publisher)
        document = publisher.publish(300_000)
        for bridge in bridges:
            check(net, bridge, document)
        list_guards_sites(net)
        for folder in net.folder.glob("front*"):
            demand_clean_logs(folder)


if __name__ == "__main__":
    main()
