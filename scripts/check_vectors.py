#!/usr/bin/env python3
"""A second implementation of docs/reference/format.md, which must reproduce the pinned test vectors.

Needs: pip install blake3 cryptography
"""

import sys
from functools import reduce
from operator import xor
from pathlib import Path

from blake3 import blake3  # type: ignore[import-not-found, unused-ignore]
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

BLOCK = 32768
BASIS = (
    "0001 ACCA 3C0E 163E C582 ED2E 914C 4012 6C98 10D8 6A72 B900 FDB8 FB34 FF38 991E"
)
VECTORS = Path(__file__).parent.parent / "crates/format/tests/vectors.txt"


def h(label: str, message: bytes, length: int = 32) -> bytes:
    context = f"lanternshelf 1 {label}"
    return bytes(blake3(message, derive_key_context=context).digest(length))


def ctr(key: bytes, message: bytes) -> bytes:
    cipher = Cipher(algorithms.AES(key), modes.CTR(bytes(16)))
    return bytes(cipher.encryptor().update(message))


class Field:
    """GF(2^16), on the 16-bit numbers that stand for its elements."""

    def __init__(self) -> None:
        elements = [0]
        for vector in BASIS.split():
            elements += [element ^ int(vector, 16) for element in elements]
        number_of = {element: number for number, element in enumerate(elements)}
        self.exp: list[int] = []
        power = 1
        for _ in range(65535):
            self.exp.append(number_of[power])
            power = (power << 1) ^ (0x1002D if power & 0x8000 else 0)
        self.log = {number: exponent for exponent, number in enumerate(self.exp)}

    def parity(self, columns: list[bytes], point: int) -> bytes:
        """P(point) by Lagrange's formula. Points 24 to 31 are zeros, and add no term."""
        block = bytearray(BLOCK)
        for own, column in enumerate(columns, start=8):
            others = [other for other in range(8, 32) if other != own]
            weight = sum(self.log[point ^ o] - self.log[own ^ o] for o in others)
            for low in (at for at in range(BLOCK) if at % 64 < 32):
                if number := column[low] | column[low + 32] << 8:
                    term = self.exp[(self.log[number] + weight) % 65535]
                    block[low] ^= term & 0xFF
                    block[low + 32] ^= term >> 8
        return bytes(block)


class Stripe:
    def __init__(self, field: Field, used: bytes, seed: int) -> None:
        self.data = used + h("filler", bytes([seed] * 32), 16 * BLOCK - len(used))
        columns = [self.data[at : at + BLOCK] for at in range(0, 16 * BLOCK, BLOCK)]
        self.columns = columns + [field.parity(columns, point) for point in range(8)]
        row = [h("block", column) for column in self.columns] + [bytes(32)] * 8
        self.rows = []
        while len(row) > 1:
            self.rows.append(row)
            row = [h("stripe node", row[i] + row[i + 1]) for i in range(0, len(row), 2)]
        self.name = row[0]

    def proof(self, column: int) -> bytes:
        return b"".join(row[(column >> up) ^ 1] for up, row in enumerate(self.rows))


def bech32m(prefix: str, payload: bytes) -> str:
    bits = "".join(f"{byte:08b}" for byte in payload)
    data = [int(bits[at : at + 5].ljust(5, "0"), 2) for at in range(0, len(bits), 5)]
    expanded = [ord(c) >> 5 for c in prefix] + [0] + [ord(c) & 31 for c in prefix]
    generator = [0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3]
    residue = 1
    for symbol in expanded + data + [0] * 6:
        carries = (g for bit, g in enumerate(generator) if residue >> (25 + bit) & 1)
        residue = reduce(xor, carries, (residue & 0x1FFFFFF) << 5 | symbol)
    data += [(residue ^ 0x2BC830A3) >> shift & 31 for shift in range(25, -1, -5)]
    return prefix + "1" + "".join("qpzry9x8gf2tvdw0s3jn54khce6mua7l"[d] for d in data)


def memo(field: Field, first: Stripe, second: Stripe) -> dict[str, str]:
    name, content, salt = b"memo.txt", b"Meet at noon.\n", bytes([4] * 32)
    digest = h("piece", content + salt + bytes(1 + 8))
    size = len(content)
    run = b"\0" + size.to_bytes(4) + (1).to_bytes(2) + digest + size.to_bytes(2)
    head = salt + b"\0\0" + size.to_bytes(8) + len(name).to_bytes(2) + name + run
    secret = h("head", head)
    load = ctr(h("head key", secret), head)
    load += ctr(h("piece key", salt + digest), content)
    used = bytes(byte ^ first.data[i] ^ second.data[i] for i, byte in enumerate(load))
    new = Stripe(field, used, 5)
    root = b"".join(sorted([first.name, second.name, new.name]))
    lengths = len(head).to_bytes(2) + len(load).to_bytes(3)
    return {
        "memo.load": load.hex(),
        "memo.new_stripe": new.name.hex(),
        "memo.key": bech32m("shelf", b"\1" + secret + root + lengths),
    }


def varint(number: int) -> bytes:
    return (
        bytes([number])
        if number < 128
        else bytes([number & 127 | 128]) + varint(number >> 7)
    )


def string(text: bytes) -> bytes:
    return varint(len(text)) + text


def root_load(start: bytes, name: bytes, parts: list[tuple[bytes, bytes]]) -> str:
    """Each part is one uncompressed piece or none: its stored bytes, and its entry."""
    pieces = b"".join(stored for stored, _ in parts)
    left = len(pieces)
    head = start + left.to_bytes(8) + len(name).to_bytes(2) + name + varint(left)
    for stored, entry in parts:
        run = b"\0" + left.to_bytes(4) + (1).to_bytes(2) + entry if stored else b""
        head += varint(len(stored)) + b"\0" + string(run)
        left -= len(stored)
    return (ctr(h("head key", h("head", head)), head) + pieces).hex()


def file_and_tree() -> dict[str, str]:
    content, salt = b"Meet at noon.\n", bytes([4] * 32)

    def piece(
        plain: bytes, salt: bytes, digest: bytes, more: bytes
    ) -> tuple[bytes, bytes]:
        entry = digest + len(plain).to_bytes(2) + varint(0) + more
        return ctr(h("piece key", salt + digest), plain), entry

    def tree_piece(plain: bytes, offset: int, label: bytes) -> tuple[bytes, bytes]:
        mark = h("print", plain)[:8]
        own = h("tree salt", salt + b"\0" + offset.to_bytes(8) + mark)[:16]
        return piece(
            plain, own, h("tree piece", plain + own + b"\0"), own + mark + label
        )

    size, nothing = len(content), (b"", b"")
    leaf = b"\0" + string(b"") + b"\2" + string(b"a") + bytes([1, 1, 1, size])
    leaf += b"\0" + string(b"a") + b"\1" + string(b"memo.txt") + varint(size)
    label = bytes([1, 2, 1, size]) + string(b"\0")
    parts = [
        tree_piece(content, 0, b""),
        nothing,
        nothing,
        tree_piece(leaf, size, label),
    ]
    whole = piece(content, salt, h("piece", content + salt + bytes(1 + 8)), b"")
    return {
        "file.load": root_load(salt + b"\0\2", b"memo.txt", [whole]),
        "tree.load": root_load(h("tree salt", salt) + b"\1\3", b"leak", parts),
    }


def main() -> int:
    field = Field()
    first, seed = Stripe(field, b"", 1), bytes([3] * 32)
    stamp = Ed25519PrivateKey.from_private_bytes(seed).sign(h("stamp", first.name))
    computed = {
        "stripe.name": first.name.hex(),
        "stripe.data_start": first.data[:32].hex(),
        "block.data_start": first.columns[17][:32].hex(),
        "block.proof": first.proof(17).hex(),
        "block.position": h("block position", first.name + bytes([17]))[:8].hex(),
        "pass.text": bech32m("shelfpass", b"\1" + seed),
        "pass.stamp": stamp.hex(),
        **memo(field, first, Stripe(field, b"", 2)),
        **file_and_tree(),
    }
    pinned = dict(line.split() for line in VECTORS.read_text().splitlines())
    wrong = [name for name, value in computed.items() if pinned[name] != value]
    print(f"{len(computed) - len(wrong)} vectors agree; these differ: {wrong}")
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
