#!/usr/bin/env python3
"""Compares the check for identifying details with exiftool, on a folder of real files.

Usage: scripts/compare_exiftool.py LANTERNSHELF FOLDER

Prints every position and name that exiftool reads and the check does not list. Exits with 1 if
one of them is in a file that the check calls checked. Needs exiftool on PATH.

exiftool reads only the properties of an Office file. So each XML part of one is also searched here
for users' folders, accounts and mail addresses, which are counted as "traces".
"""

import html
import json
import re
import subprocess
import sys
import tempfile
import unicodedata
import zipfile
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]

# The ends of exiftool's tag names that hold a person's name.
NAME = re.compile(
    r"(author|artist|creator|owner|ownername|by-line|writer|writer-editor|composer|performer"
    r"|lyricist|conductor|engineer|encodedby|originator|photographer|director|editor|manager"
    r"|modifiedby|savedby|currentuser|username|displayname|personinimage|regionname|creatorname"
    r"|artistname|contributor|contact|credit|face\d*name|babyname|firstname|lastname)$",
    re.IGNORECASE,
)
POSITION = re.compile(r"gps(dest)?(latitude|longitude|coordinates)$", re.IGNORECASE)
# A colour profile's "creator" is a four-letter code for a company.
NOT_A_NAME = re.compile(r"^(ICC|System|Composite)")
DEGREES_APART_MAX = 0.001
TRACE = re.compile(
    r"(?:[A-Za-z]:|[\"'/])[\\/](?:Users|home|Documents(?: |%20)and(?: |%20)Settings)[\\/]([\w.]+)"
    r'|userId="([^"]+)"'
    r"|([\w.+-]{2,40}@[\w-]{2,40}(?:\.[\w-]+)*\.[a-z]{2,})",
    re.ASCII,
)


def run(*command: str) -> Any:
    return json.loads(
        subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
    )


def letters(text: str) -> str:
    """Ignores case, spacing and punctuation, which the two programs print differently."""
    return "".join(filter(str.isalnum, unicodedata.normalize("NFC", text).casefold()))


def degrees(text: str) -> Iterator[float]:
    """The angles in a position, without their signs: decimal, or XMP's degrees and minutes."""
    for whole, minutes, seconds in re.findall(r"(\d+),([\d.]+)(?:,([\d.]+))?", text):
        yield float(whole) + float(minutes) / 60 + float(seconds or 0) / 3600
    yield from map(float, re.findall(r"\d+(?:\.\d+)?", text))


def facts(tags: Json) -> Iterator[tuple[str, str, str]]:
    """Each position and name that exiftool read, with its tag."""
    for tag, values in tags.items():
        for value in map(str, values if isinstance(values, list) else [values]):
            if NOT_A_NAME.search(tag) or value.startswith("(Binary data"):
                continue
            if POSITION.search(tag) and next(degrees(value), 0) != 0:
                yield "position", tag, value
            elif NAME.search(tag) and any(map(str.isalpha, value)):
                yield "name", tag, value


def traces(path: Path) -> Iterator[tuple[str, str, str]]:
    """Each user's folder, account and mail address in an Office file's XML, with its part."""
    found: dict[str, str] = {}
    try:
        with zipfile.ZipFile(path) as archive:
            for part in archive.namelist():
                if part.endswith((".xml", ".rels", ".vml")):
                    text = archive.read(part).decode(errors="replace")
                    found.update(
                        ("".join(groups), part) for groups in TRACE.findall(text)
                    )
    except (zipfile.BadZipFile, OSError, RuntimeError, zlib.error):
        pass
    yield from (("trace", part, html.unescape(value)) for value, part in found.items())


def is_listed(sort: str, value: str, details: list[Json]) -> bool:
    if sort == "position":
        wanted = next(degrees(value))
        listed = (
            detail["value"] for detail in details if detail["kind"] == "GPS position"
        )
        return any(
            abs(a - wanted) < DEGREES_APART_MAX
            for text in listed
            for a in degrees(text)
        )
    if "??" in value:
        # exiftool prints this for a code page that it cannot decode.
        return any(d["topic"] == "person" and not d["value"].isascii() for d in details)
    # Long values are cut short, and exiftool adds a path to Word's list of who saved the file.
    start = letters(value.split(" (")[0])[:60]
    return any(start in letters(detail["value"]) for detail in details)


def main(program: str, folder: Path) -> int:
    with tempfile.TemporaryDirectory() as home:
        ours = run(
            program, "publish", "--home", home, "--dry-run", "--json", str(folder)
        )
    # -G4 keeps repeated tags apart, and -ee reads embedded files and tracks.
    options = ["-q", "-q", "-r", "-ext", "*", "-json", "-a", "-G1:4", "-ee", "-n"]
    theirs = {
        tags["SourceFile"]: tags for tags in run("exiftool", *options, str(folder))
    }

    counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for file in ours["files"]:
        coverage = file["coverage"]
        found = Counter([coverage])
        path = folder.parent / file["name"]
        for sort, tag, value in [*facts(theirs.get(str(path), {})), *traces(path)]:
            found[sort + "s"] += 1
            if not is_listed(sort, value, file["details"]):
                found["missed" if coverage == "checked" else "missed, warned"] += 1
                print(f"{coverage}: {file['name']}: {tag} = {value[:60]!r}")
        for row in (file["format"] or "unknown", "all"):
            counts[row].update(found)

    columns = [
        "checked",
        "partial",
        "not_checked",
        "positions",
        "names",
        "traces",
        "missed, warned",
        "missed",
    ]
    print("\n| Format | " + " | ".join(columns) + " |")
    for row in sorted(counts, key=lambda row: (row == "all", row.lower())):
        print(
            f"| {row} | "
            + " | ".join(str(counts[row][column]) for column in columns)
            + " |"
        )
    return 1 if counts["all"]["missed"] else 0


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    sys.exit(main(sys.argv[1], Path(sys.argv[2]).resolve()))
