#!/usr/bin/env python3
"""Draws the plots in docs/how-it-works/plots/ from the CSV files beside them."""

from __future__ import annotations

import csv
import html
import math
from dataclasses import dataclass
from pathlib import Path

FOLDER = Path(__file__).resolve().parent.parent / "docs/how-it-works/plots"
WIDTH, LEFT, RIGHT, ABOVE, BELOW, ROW = 680, 60, 650, 34, 28, 17
COLOURS = ("#0072b2", "#d55e00", "#009e73", "#cc79a7")


@dataclass(frozen=True)
class Axis:
    ticks: dict[float, str]
    is_log: bool = False

    @staticmethod
    def reaching(most: float, unit: str = "") -> Axis:
        steps = (it * 10**power for power in range(9) for it in (1, 2, 5))
        step = next(it for it in steps if most / it <= 6)
        ticks = range(0, math.ceil(most) + step, step)
        return Axis({it: f"{it}{unit}" for it in ticks})

    def place(self, value: float, start: float, end: float) -> float:
        scale = math.log if self.is_log else float
        low, here, high = map(scale, (min(self.ticks), value, max(self.ticks)))
        return start + (end - start) * (here - low) / (high - low)


Curve = list[tuple[float, float]]


def read(name: str) -> dict[str, Curve]:
    """Each column against the first. An empty cell was not measured."""
    with (FOLDER / f"{name}.csv").open() as file:
        heads, *rows = csv.reader(file)
    return {
        heads[at]: [(float(row[0]), float(row[at])) for row in rows if row[at]]
        for at in range(1, len(heads))
    }


def line(points: Curve, colour: str, style: str = "") -> str:
    path = " ".join(f"{x:.0f},{y:.0f}" for x, y in points)
    return f'<polyline points="{path}" fill="none" stroke="{colour}" {style}/>'


def text(x: float, y: float, words: str, anchor: str = "start") -> str:
    style = f'text-anchor="{anchor}" fill="#222"'
    return f'<text x="{x:.0f}" y="{y:.0f}" {style}>{html.escape(words)}</text>'


class Picture:
    def __init__(self) -> None:
        self.height = 0
        self.parts = ['<rect width="100%" height="100%" fill="white"/>']

    def add(
        self, title: str, curves: dict[str, Curve], across: Axis, up: Axis, height: int
    ) -> None:
        top = self.height + ABOVE
        bottom, self.height = top + height, top + height + BELOW
        self.parts.append(text(LEFT, top - 12, title))
        for value, label in across.ticks.items():
            x = across.place(value, LEFT, RIGHT)
            self.parts.append(line([(x, top), (x, bottom)], "#e4e4e4"))
            self.parts.append(text(x, bottom + ROW, label, "middle"))
        for value, label in up.ticks.items():
            y = up.place(value, bottom, top)
            self.parts.append(line([(LEFT, y), (RIGHT, y)], "#e4e4e4"))
            self.parts.append(text(LEFT - 8, y + 4, label, "end"))
        for row, (label, curve) in reversed(list(enumerate(curves.items()))):
            style = 'stroke-width="2"' + ' stroke-dasharray="6 4"' * (row % 2)
            points = [
                (across.place(x, LEFT, RIGHT), up.place(y, bottom, top))
                for x, y in curve
            ]
            self.parts.append(line(points, COLOURS[row], style))
            if len(curves) > 1:
                y = top + ROW * (row + 0.7)
                # Curves that end early leave room on the right.
                x = max(points)[0] + 60 if max(points)[0] < WIDTH * 0.7 else LEFT + 10
                sample = [(x, y), (x + 26, y)]
                self.parts.append(line(sample, COLOURS[row], style))
                self.parts.append(text(x + 32, y + 4, label))

    def save(self, name: str) -> None:
        frame = f'viewBox="0 0 {WIDTH} {self.height}" width="{WIDTH}"'
        font = 'font-family="sans-serif" font-size="13"'
        head = f'<svg xmlns="http://www.w3.org/2000/svg" {frame} {font}>'
        (FOLDER / f"{name}.svg").write_text("\n".join([head, *self.parts, "</svg>\n"]))


def waits() -> None:
    """The files are the two curves that `waits_report.py` prints, for each version."""
    picture = Picture()
    up = Axis.reaching(18, " s")
    minutes = Axis({it: str(it) for it in range(1, 11)})
    title = "The wait for a document, by the minute of the visit"
    picture.add(title, read("minutes"), minutes, up, 170)
    labels = {30: "30 KB", 100: "100 KB", 300: "300 KB", 1049: "1 MiB"}
    sizes = Axis({float(kb): label for kb, label in labels.items()}, is_log=True)
    picture.add(
        "The same, by the largest size in each group", read("sizes"), sizes, up, 170
    )
    picture.save("waits")


def rush() -> None:
    """The file is the table that `scale_rush.py` prints."""
    picture, columns = Picture(), read("rush")
    across = Axis.reaching(columns["visits"][-1][0] / 60, " min")
    waits = {"median": "report_p50", "p99": "report_p99"}
    for title, names, factor, unit in (
        ("At the guards", {"clients": "clients", "visits": "visits"}, 1, ""),
        ("Guards' spare bandwidth that is lent", {"": "guard_lent"}, 100, "%"),
        ("The wait for the report, by time of arrival", waits, 1, " s"),
    ):
        curves = {
            label: [(second / 60, it * factor) for second, it in columns[name]]
            for label, name in names.items()
        }
        most = max(y for curve in curves.values() for _, y in curve)
        picture.add(title, curves, across, Axis.reaching(most, unit), 110)
    picture.save("rush")


if __name__ == "__main__":
    waits()
    rush()
