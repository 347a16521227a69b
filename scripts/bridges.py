#!/usr/bin/env python3
"""Runs bridges behind real Caddy and nginx, with the settings that the program prints for them.

It checks that a reader gets exact bytes, that a prober sees only the site, and that no log names
the reader or the secret path. With --blocked, as root, the reader is in a network namespace where
every address in the roster is dropped, and fetches are timed against direct ones.
"""

import argparse
import http.client
import os
import re
import socket
import ssl
import subprocess
import sys
import time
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


def start_bridge(net: Network, server: str, guard: int) -> Bridge:
    folder, port, inner = net.folder / server, free_port(), free_port()
    place = ["--dir", folder]
    site = ["--site", f"https://{SITE}:{port}", "--listen", f"{SITE}:{inner}"]
    run("bridge", "init", *place, *site, "--guard", net.server_dir(guard))
    printed = run("bridge", "web-server", server, *place)
    pem, key, settings = net.folder / "pem", net.folder / "key", folder / "settings"
    command: list[object] = [server]
    if server == "caddy":
        options = "\n{\nadmin off\nauto_https disable_redirects\n"
        own = f"tls {pem} {key}\nroot * {folder}/site\nfile_server\n@lanternshelf {{"
        text = printed.replace("\n{\n", options).replace("@lanternshelf {", own)
        command += ["run", "--adapter", "caddyfile", "--config", settings]
    else:
        kinds = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        text = f"""daemon off; master_process off; pid nginx.pid; events {{}}
            error_log stderr; http {{ access_log access.log;
            {" ".join(f"{it}_temp_path temp;" for it in kinds)}
            server {{ listen {SITE}:{port} ssl; root site;
            ssl_certificate {pem}; ssl_certificate_key {key}; {printed} }} }}"""
        command += ["-e", "stderr", "-p", folder, "-c", settings]
    settings.write_text(text)
    process = spawn(net, folder, inner, PROGRAM, "bridge", "run", *place)
    spawn(net, folder, port, *command)
    path = re.findall("/[0-9a-f]{32}", printed)[0]
    (folder / "line").write_text(run("bridge", "line", *place))
    return Bridge(server, folder, port, path, process)


def check(net: Network, bridge: Bridge, document: Document) -> None:
    name = bridge.server
    reader = net.client("desk", "--bridges", str(bridge.folder / "line"))
    demand(reader.fetch(document) == "exact", f"{name} carries a fetch")
    usual = bridge.answer("/no-such-page", {})
    probes = [bridge.answer(bridge.path[:-1], UPGRADE), bridge.answer(bridge.path, {})]
    demand(probes == [usual] * 2, f"{name} shows a prober only the site")
    bridge.process.kill()
    limit = time.monotonic() + 60
    while (
        "502" not in reader.run("client", "status", "--json").partition("obstacles")[2]
    ):
        if time.monotonic() > limit:
            demand(False, f"the reader learns that {name}'s bridge is down")
        time.sleep(0.2)
    reader.run("client", "stop")
    logs = "".join(it.read_text() for it in bridge.folder.glob("*.log"))
    found = re.findall(rf".*(?:{READER}\b|{bridge.path}).*", logs)
    demand(logs and not found, f"{name} and its bridge log no reader {found[:1] or ''}")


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
        pem, key = net.folder / "pem", net.folder / "key"
        words = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=site -days 2"
        words += f" -addext subjectAltName=IP:{SITE} -addext basicConstraints=CA:false"
        command = [*words.split(), "-out", str(pem), "-keyout", str(key)]
        subprocess.run(command, check=True, capture_output=True)
        os.environ["SSL_CERT_FILE"] = str(pem)
        bridges = [start_bridge(net, "caddy", 0), start_bridge(net, "nginx", 3)]
        publisher = net.client("newsroom" if args.inside else "desk")
        if args.inside:
            compare(net, bridges, publisher)
        document = publisher.publish(300_000)
        for bridge in bridges:
            check(net, bridge, document)


if __name__ == "__main__":
    main()
