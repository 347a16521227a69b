"""Small files of real formats, made here so that none is stored."""

from __future__ import annotations

import os
import wave
import zlib
from pathlib import Path


def pdf(contents: list[bytes], catalog: str = "", author: str = "A. Source") -> bytes:
    """One page for each of `contents`, which may use the font /F."""
    kids = " ".join(f"{4 + 2 * index} 0 R" for index in range(len(contents)))
    font = "/Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>"
    objects = [
        f"<</Type/Catalog/Pages 2 0 R{catalog}>>".encode(),
        f"<</Type/Pages/Count {len(contents)}/Kids[{kids}]/MediaBox[0 0 595 420]/Resources<<{font}>>>>".encode(),
        f"<</Author({author})>>".encode(),
    ]
    for content in contents:
        packed = zlib.compress(content)
        objects += [
            b"<</Type/Page/Parent 2 0 R/Contents %d 0 R>>" % (len(objects) + 2),
            b"<</Filter/FlateDecode/Length %d>>stream\n%b\nendstream"
            % (len(packed), packed),
        ]
    file, entries = bytearray(b"%PDF-1.4\n"), [b"0000000000 65535 f \n"]
    for number, body in enumerate(objects, 1):
        entries.append(b"%010d 00000 n \n" % len(file))
        file += b"%d 0 obj\n%b\nendobj\n" % (number, body)
    trailer = b"trailer<</Size %d/Root 1 0 R/Info 3 0 R>>" % len(entries)
    table = b"xref\n0 %d\n%b%b" % (len(entries), b"".join(entries), trailer)
    return b"%b%b\nstartxref\n%d\n%%%%EOF\n" % (bytes(file), table, len(file))


def page_saying(words: str, filler_bytes: int = 0) -> bytes:
    """The filler is a comment that does not compress."""
    filler = os.urandom(filler_bytes).hex()
    return f"BT /F 24 Tf 60 340 Td ({words}) Tj ET\n%{filler}\n".encode()


def write_noise(path: Path, seconds: int) -> None:
    """A WAV file of 16,000 bytes a second."""
    with wave.open(str(path), "wb") as sound:
        sound.setparams((1, 2, 8000, 0, "NONE", ""))
        sound.writeframes(os.urandom(seconds * 16_000))
