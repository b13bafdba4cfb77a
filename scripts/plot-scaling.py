#!/usr/bin/env python3
"""Draws the reports of searches by `millrace bench shipments --json` against the number of nodes.

    scripts/plot-scaling.py 'a label=reports-*.json' 'another=others-*.json' > scaling.svg

Each argument is one series. A dot is a search, and the line joins the medians.
"""

import glob
import json
import math
import statistics
import sys
from typing import NamedTuple

PANEL, LEFT, WIDTH, TOP, HEIGHT = 370, 52, 295, 40, 250
LEGEND_TOP, LEGEND_LINE = 352, 20
COLOURS = ("#1f5fa8", "#c2571a", "#2e7d32", "#888888")


class Run(NamedTuple):
    nodes: int
    score: float
    packets: float
    cost: float


class Series(NamedTuple):
    label: str
    colour: str
    runs: list


def read(path):
    with open(path, encoding="utf-8") as file:
        report = json.load(file)
    return Run(report["nodes"], report["score"], report["meanNode"]["packetsPerSecond"], report["costMicroseconds"])


def read_series(argument, colour):
    label, pattern = argument.rsplit("=", 1)
    paths = sorted(glob.glob(pattern))
    if not paths:
        sys.exit(f"no file matches {pattern}")
    return Series(label, colour, [read(path) for path in paths])


def text(x, y, words, anchor="middle", colour="#222"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def line(points, colour):
    path = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    return f'<polyline points="{path}" fill="none" stroke="{colour}"/>'


def dot(x, y, colour):
    return f'<circle cx="{x:.1f}" cy="{y:.1f}" r="3.5" fill="{colour}"/>'


class Panel:
    """A plot whose nodes are on a logarithmic scale and whose values begin at zero."""

    def __init__(self, place, sizes, highest):
        self.left = place * PANEL + LEFT
        self.sizes = sizes
        unit = 10 ** math.floor(math.log10(highest / 5))
        self.step = next(unit * k for k in (1, 2, 5, 10) if highest <= 7 * unit * k)
        self.steps = math.ceil(highest * 1.05 / self.step)

    def at(self, nodes, value):
        first = self.sizes[0] / 1.3
        last = self.sizes[-1] * 1.3
        across = math.log(nodes / first) / math.log(last / first)
        return self.left + WIDTH * across, TOP + HEIGHT * (1 - value / self.step / self.steps)

    def axes(self, title):
        yield text(self.left + WIDTH / 2, TOP - 18, title)
        for value in (self.step * i for i in range(self.steps + 1)):
            _, y = self.at(self.sizes[0], value)
            yield line([(self.left, y), (self.left + WIDTH, y)], "#ddd")
            yield text(self.left - 6, y + 4, f"{value:,g}", "end")
        for nodes in self.sizes:
            yield text(self.at(nodes, 0)[0], TOP + HEIGHT + 17, f"{nodes:,}")
        yield text(self.left + WIDTH / 2, TOP + HEIGHT + 35, "nodes")

    def series(self, series, field):
        values = {}
        for run in series.runs:
            values.setdefault(run.nodes, []).append(getattr(run, field))
            yield dot(*self.at(run.nodes, getattr(run, field)), series.colour)
        yield line([self.at(nodes, statistics.median(values[nodes])) for nodes in sorted(values)], series.colour)


def plot(place, title, all_series, field):
    runs = [run for series in all_series for run in series.runs]
    panel = Panel(place, sorted({run.nodes for run in runs}), max(getattr(run, field) for run in runs))
    yield from panel.axes(title)
    for series in all_series:
        yield from panel.series(series, field)


def draw(all_series):
    size = f'width="{3 * PANEL}" height="{LEGEND_TOP + LEGEND_LINE * len(all_series)}"'
    yield f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="13">'
    yield f'<rect {size} fill="white"/>'
    yield from plot(0, "Score: shipments a second for each core", all_series, "score")
    yield from plot(1, "Frames that a node sends a second", all_series, "packets")
    yield from plot(2, "CPU for each shipment, µs", all_series, "cost")
    for place, series in enumerate(all_series):
        yield text(LEFT, LEGEND_TOP + LEGEND_LINE * place, f"● {series.label}", "start", series.colour)
    yield "</svg>"


if __name__ == "__main__":
    if not 1 <= len(sys.argv) - 1 <= len(COLOURS):
        sys.exit(__doc__)
    print("\n".join(draw([read_series(argument, colour) for argument, colour in zip(sys.argv[1:], COLOURS)])))
