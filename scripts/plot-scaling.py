#!/usr/bin/env python3
"""Draws reports of `millrace bench shipments --json` against the number of nodes.

    scripts/plot-scaling.py docs/results/{score,equal}-*.json > docs/images/scaling.svg

A report with a score is a dot, and one at a given rate is a ring. The packets and the CPU
are carried on to 1,000 nodes by the model in docs/performance.md.
"""

import json
import math
import statistics
import sys
from typing import NamedTuple

# The mesh, as in internal/transport/mesh/rounds.go.
BEAT_SECONDS, RELAY_FROM, RAFT_PACKETS = 0.020, 16, 4
# Shipments a second on each node, for which the model is drawn.
MODEL_RATE = 250
PROJECTED = (400, 1000)

PANEL, LEFT, WIDTH, TOP, HEIGHT = 370, 52, 295, 40, 250
MEASURED, MODELLED = "#1f5fa8", "#c2571a"


class Run(NamedTuple):
    nodes: int
    scored: bool
    rate: float
    packets: float
    cost: float


def read(path):
    with open(path, encoding="utf-8") as file:
        report = json.load(file)
    rate = report["completedPerSecondPerNode"]
    packets = report["meanNode"]["packetsPerSecond"] / rate
    return Run(report["nodes"], "score" in report, rate, packets, report["costMicroseconds"])


def model_packets(nodes):
    peers = nodes - 1
    per_beat = peers if peers < RELAY_FROM else 2 * math.ceil(math.sqrt(nodes))
    return (per_beat + RAFT_PACKETS) / BEAT_SECONDS / MODEL_RATE


def text(x, y, words, anchor="middle", colour="#222"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def line(points, colour, dashed=False):
    path = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    dashes = ' stroke-dasharray="5 4"' if dashed else ""
    return f'<polyline points="{path}" fill="none" stroke="{colour}"{dashes}/>'


def mark(x, y, filled):
    return f'<circle cx="{x:.1f}" cy="{y:.1f}" r="3.5" stroke="{MEASURED}" fill="{MEASURED if filled else "white"}"/>'


class Panel:
    """A plot whose nodes are on a logarithmic scale and whose values begin at zero."""

    def __init__(self, place, sizes, highest):
        self.left, self.sizes = place * PANEL + LEFT, sizes
        unit = 10 ** math.floor(math.log10(highest / 5))
        self.step = next(unit * k for k in (1, 2, 5, 10) if highest <= 7 * unit * k)
        self.steps = math.ceil(highest * 1.05 / self.step)

    def at(self, nodes, value):
        first, last = self.sizes[0] / 1.3, self.sizes[-1] * 1.3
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

    def curve(self, model, measured_to):
        yield line([self.at(n, model(n)) for n in range(self.sizes[0], measured_to + 1)], MODELLED)
        beyond = [measured_to] + [d * d for d in range(math.isqrt(measured_to) + 2, math.isqrt(PROJECTED[-1]))]
        yield line([self.at(n, model(n)) for n in beyond + [PROJECTED[-1]]], MODELLED, dashed=True)
        for nodes in PROJECTED:
            x, y = self.at(nodes, model(nodes))
            yield text(x - 6, y - 4, f"{float(f'{model(nodes):.2g}'):,g}", "end", MODELLED)
        x, y = self.at(PROJECTED[0], 0)
        yield text(x, y - 10, "projection", colour=MODELLED)


def plot(place, title, runs, field, model=None):
    sizes = sorted({run.nodes for run in runs})
    values = [getattr(run, field) for run in runs]
    if model:
        panel = Panel(place, sizes + list(PROJECTED), max(*values, model(PROJECTED[-1])))
    else:
        panel = Panel(place, sizes, max(values))
    yield from panel.axes(title)
    if model:
        yield from panel.curve(model, sizes[-1])
    for run, value in zip(runs, values):
        yield mark(*panel.at(run.nodes, value), run.scored)


def draw(runs):
    per_packet, work = statistics.linear_regression([run.packets for run in runs], [run.cost for run in runs])
    size = f'width="{3 * PANEL}" height="403"'
    yield f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="13">'
    yield f'<rect {size} fill="white"/>'
    yield from plot(0, "Score: shipments a second a node", [run for run in runs if run.scored], "rate")
    yield from plot(1, "Packets a shipment", runs, "packets", model_packets)
    yield from plot(2, "CPU a shipment, µs", runs, "cost", lambda nodes: work + per_packet * model_packets(nodes))
    yield text(LEFT, 352, "Measured: ● at the run's own limit, ○ at a given rate.", "start", MEASURED)
    yield text(LEFT, 372, f"Model, at {MODEL_RATE} shipments a second a node: packets from the mesh's rounds, and CPU fitted to the runs "
               f"as {work:.0f} µs and {per_packet:.0f} µs a packet.", "start", MODELLED)
    yield text(LEFT, 392, "Dashed: a projection of that model. Nothing was measured there.", "start", MODELLED)
    yield "</svg>"


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    print("\n".join(draw([read(path) for path in sys.argv[1:]])))
