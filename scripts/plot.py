"""Draws the tail of the added wait in a large run as SVG: `plot.py FILE... > waits.svg`.

The files are from `scale.py`.
"""

from __future__ import annotations

import html
import math
import sys

from scale_report import read, waits_by_phase

WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 680, 320, 70, 660, 20, 275
SECONDS_MAX, SECONDS_STEP, DECADES = 30, 5, 3
CURVES = (
    ("headline reader 2 rush", "reader, before the raid", "#0072b2"),
    ("headline reader 3 raid", "reader, through it", "#d55e00"),
    ("headline pocket 2 rush", "pocket, before the raid", "#009e73"),
    ("headline pocket 3 raid", "pocket, through it", "#cc79a7"),
)


def x_of(seconds: float) -> float:
    return LEFT + (RIGHT - LEFT) * min(max(seconds, 0), SECONDS_MAX) / SECONDS_MAX


def y_of(share: float) -> float:
    return TOP + (BOTTOM - TOP) * min(-math.log10(share), DECADES) / DECADES


def line(points: list[tuple[float, float]], colour: str, width: int) -> str:
    distinct = dict.fromkeys(f"{x:.0f},{y:.0f}" for x, y in points)
    style = f'fill="none" stroke="{colour}" stroke-width="{width}"'
    return f'<polyline points="{" ".join(distinct)}" {style}/>'


def text(x: float, y: float, words: str, anchor: str, colour: str = "#333") -> str:
    style = f'text-anchor="{anchor}" fill="{colour}"'
    return f'<text x="{x:.0f}" y="{y:.0f}" {style}>{html.escape(words)}</text>'


def main() -> None:
    parts = [f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>']
    for second in range(0, SECONDS_MAX + 1, SECONDS_STEP):
        x = x_of(second)
        parts += (
            line([(x, TOP), (x, BOTTOM)], "#ddd", 1),
            text(x, BOTTOM + 18, f"{second} s", "middle"),
        )
    for share in (10**-decade for decade in range(DECADES + 1)):
        y = y_of(share)
        parts += (
            line([(LEFT, y), (RIGHT, y)], "#ddd", 1),
            text(LEFT - 8, y + 4, f"{share * 100:g}%", "end"),
        )
    parts.append(
        text(
            WIDTH / 2, HEIGHT - 8, "Share of fetches with a longer added wait", "middle"
        )
    )
    phases = waits_by_phase(read(sys.argv[1:]))
    for row, (name, label, colour) in enumerate(CURVES):
        waits = phases[name]
        tail = [
            (x_of(it), y_of(1 - rank / len(waits))) for rank, it in enumerate(waits)
        ]
        parts += (
            line(tail, colour, 2),
            text(RIGHT - 8, TOP + 20 + 18 * row, label, "end", colour),
        )
    frame = f'viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13"'
    print(
        f'<svg xmlns="http://www.w3.org/2000/svg" {frame}>', *parts, "</svg>", sep="\n"
    )


if __name__ == "__main__":
    main()
