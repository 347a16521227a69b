"""Small files of real formats, made here so that none is stored."""

from __future__ import annotations

import os
import struct
import wave
import zlib
from pathlib import Path


def pdf(
    contents: list[bytes], catalog: str = "", author: str = "A. Source", page: str = ""
) -> bytes:
    """One page for each of `contents`, with the further entries `page`.

    They may use the font /F, and /J, which is Japanese, takes UTF-16 and is not in the file.
    """
    kids = " ".join(f"{4 + 2 * index} 0 R" for index in range(len(contents)))
    japanese = "/Subtype/CIDFontType0/CIDSystemInfo<</Registry(Adobe)/Ordering(Japan1)/Supplement 2>>"
    font = f"""/Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica/Encoding/WinAnsiEncoding>>
      /J<</Type/Font/Subtype/Type0/Encoding/UniJIS-UCS2-H/DescendantFonts[<<{japanese}>>]>>>>"""
    objects = [
        f"<</Type/Catalog/Pages 2 0 R{catalog}>>".encode(),
        f"<</Type/Pages/Count {len(contents)}/Kids[{kids}]/MediaBox[0 0 595 420]/Resources<<{font}>>>>".encode(),
        f"<</Author({author})>>".encode(),
    ]
    for content in contents:
        packed = zlib.compress(content)
        objects += [
            b"<</Type/Page/Parent 2 0 R/Contents %d 0 R%b>>"
            % (len(objects) + 2, page.encode()),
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


def stripes(width: int, height: int) -> bytes:
    """Grey pixels in black and white columns, which only a view at full size can tell apart."""
    return b"\x00\xff" * (width // 2) * height


def scanned_page(width: int, height: int) -> bytes:
    header = f"595 0 0 420 0 0 cm BI /W {width} /H {height} /BPC 8 /CS /G ID "
    return header.encode() + stripes(width, height) + b"\nEI"


def png(width: int, height: int) -> bytes:
    def chunk(kind: bytes, body: bytes) -> bytes:
        checksum = struct.pack(">I", zlib.crc32(kind + body))
        return struct.pack(">I", len(body)) + kind + body + checksum

    header = struct.pack(">IIBBBBB", width, height, 8, 0, 0, 0, 0)
    pixels = zlib.compress((b"\0" + stripes(width, 1)) * height)
    chunks = [(b"IHDR", header), (b"IDAT", pixels), (b"IEND", b"")]
    return b"\x89PNG\r\n\x1a\n" + b"".join(chunk(*it) for it in chunks)


def write_noise(path: Path, seconds: int) -> None:
    """A WAV file of 16,000 bytes a second."""
    with wave.open(str(path), "wb") as sound:
        sound.setparams((1, 2, 8000, 0, "NONE", ""))
        sound.writeframes(os.urandom(seconds * 16_000))


def pdf_bomb() -> bytes:
    """Its page unpacks without end: each layer makes 64 times as many bytes."""
    ends = "80"
    for _ in range(6):
        ends = f"{len(ends) // 2 - 1:02x}{ends}80"
    return f"""%PDF-1.4
1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj
2 0 obj<</Type/Pages/Count 1/Kids[3 0 R]>>endobj
3 0 obj<</Type/Page/Contents 4 0 R>>endobj
4 0 obj<</Filter[/ASCIIHexDecode{"/RunLengthDecode" * 7}]>>stream
8181{ends}
endstream endobj
""".encode()
