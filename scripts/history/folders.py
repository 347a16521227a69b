"""A reporter who publishes folders and their editions, and readers who list, search and open them."""

from __future__ import annotations

import hashlib
import os
import random
import string
import tempfile
import threading
import time
import zipfile
from pathlib import Path

from history.load import IDLE_SECONDS, INTERRUPTED_SHARE, Client, Job, Load, attempt
from history.record import MARKER

FILES, MEMBERS, WORDS_EACH, VOCABULARY, EDITIONS = 40, 5, 60, 1500, 3
ZIP, PLACES = "mail.zip", ["", "memos/", "memos/old/"]
REST_SECONDS, ASKS_IN_A_ROW = 20, 4

# The text of each file. A path may lead into the zip.
Texts = dict[str, str]


class Folders:
    def __init__(self, load: Load) -> None:
        self.load = load
        self.saved: dict[str, Texts] = {}
        self.words = [
            "".join(random.choices(string.ascii_lowercase, k=7))
            for _ in range(VOCABULARY)
        ]

    def some_words(self, count: int) -> list[str]:
        weights = [1 / (rank + 1) for rank in range(VOCABULARY)]
        return random.choices(self.words, weights, k=count)

    def new_texts(self, count: int, places: list[str]) -> Texts:
        names = (
            f"{random.choice(places)}{MARKER}-{os.urandom(4).hex()}.txt"
            for _ in range(count)
        )
        return {it: " ".join([MARKER, *self.some_words(WORDS_EACH)]) for it in names}

    def revised(self, texts: Texts) -> Texts:
        """One file goes, one takes its text backwards, and two come."""
        gone, changed = random.sample(sorted(texts), 2)
        new = texts | self.new_texts(2, PLACES)
        new[changed] = " ".join(reversed(new.pop(gone).split()))
        return new

    def publisher(self, client: Client) -> Job:
        def job(stop: threading.Event) -> None:
            while True:
                texts = self.new_texts(FILES, PLACES)
                texts |= self.new_texts(MEMBERS, [f"{ZIP}/"])
                base = None
                for _ in range(EDITIONS):
                    base = self.publish(client, texts, base) or base
                    texts = self.revised(texts)
                    if stop.wait(random.uniform(0, 2 * REST_SECONDS)):
                        return

        return job

    def publish(self, client: Client, texts: Texts, base: str | None) -> str | None:
        with tempfile.TemporaryDirectory(dir=self.load.folder) as parent:
            folder = Path(parent, f"{MARKER}-{os.urandom(8).hex()}")
            write(folder, texts)
            Path(parent, "base").write_text(base or "")
            options = ["--base", Path(parent, "base")] if base else []
            is_killed = random.random() < INTERRUPTED_SHARE
            document = self.load.publish_path(
                client, folder, "command" if is_killed else None, *options
            )
        if document is None:
            return None
        self.load.record.note("folder", key=document.key, texts=texts)
        self.saved[document.key] = texts
        return document.key

    def reader(self, client: Client) -> Job:
        def job(stop: threading.Event) -> None:
            while not stop.wait(IDLE_SECONDS * random.uniform(0.5, 1.5)):
                for _ in range(ASKS_IN_A_ROW * bool(self.saved)):
                    self.ask_anything(client)

        return job

    def ask_anything(self, client: Client) -> None:
        """Often for what only the edition before had."""
        keys = list(self.saved)
        place = random.randrange(len(keys))
        key, near = keys[place], self.saved[keys[place - random.randrange(2)]]
        differing = [it for it in near.items() if it not in self.saved[key].items()]
        path, text = random.choice(differing or list(near.items()))
        words = [it for it in text.split() if it != MARKER]
        at = random.randrange(len(words) - 1)
        what, terms = random.choice(
            [
                ("list", []),
                ("only", [path]),
                ("search", random.sample(words, random.randint(1, 3))),
                ("search", [" ".join(words[at : at + 2])]),
            ]
        )
        self.ask(client, key, what, terms)

    def ask(self, client: Client, key: str, what: str, terms: list[str]) -> None:
        with tempfile.TemporaryDirectory(dir=self.load.folder) as folder:
            copy, start = Path(folder, "copy"), time.time()
            words = {
                "list": ["list"],
                "only": ["fetch", "--output", str(copy), "--only", *terms],
                "search": ["search", "--all", "--json", "--no-snippets"]
                + [f'"{it}"' for it in terms],
            }[what]
            output, error = attempt(*words, "--home", client.home, stdin=key)
            if copy.exists():
                output = hashlib.sha256(copy.read_bytes()).hexdigest()
        fields = {"key": key, "what": what, "terms": terms, "output": output}
        # A search that finds nothing exits as `grep` does.
        error = None if what == "search" and output else error
        self.load.record.note(
            "ask", start, client=client.home.name, error=error, **fields
        )


def write(folder: Path, texts: Texts) -> None:
    folder.mkdir()
    with zipfile.ZipFile(folder / ZIP, "w", zipfile.ZIP_DEFLATED) as archive:
        for path, text in texts.items():
            if path.startswith(ZIP):
                archive.writestr(path.removeprefix(f"{ZIP}/"), text)
            else:
                (folder / path).parent.mkdir(parents=True, exist_ok=True)
                (folder / path).write_text(text)
