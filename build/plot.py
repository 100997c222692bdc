#!/usr/bin/env python3
"""Draws the two plots of journal/earlier-figures.md from benchmark results, as SVG.

usage: plot.py latency RESULT.json > FILE.svg
       plot.py closure RESULT.json... > FILE.svg

A result is the last line of `./unpick lab bench night --json`.
"""

from __future__ import annotations

import json
import math
import sys
from pathlib import Path
from typing import Any

Points = list[tuple[float, float]]

WIDTH, HEIGHT, LEFT, TOP, RIGHT, BOTTOM = 720, 300, 60, 30, 20, 45
COLOURS = ["#b4432f", "#2f6db4"]


def ticks(low: float, high: float) -> list[float]:
    """Round values, about six of them, from at or below low to at or above high."""
    rough = (high - low) / 6
    unit = 10 ** math.floor(math.log10(rough))
    step = next(unit * factor for factor in (1, 2, 5, 10) if unit * factor >= rough)
    return [n * step for n in range(math.floor(low / step), math.ceil(high / step) + 1)]


def chart(lines: dict[str, Points], x_title: str, y_title: str, shaded_until: float = 0) -> str:
    points = [point for line in lines.values() for point in line]
    xs = ticks(min(0, *(x for x, _ in points)), max(x for x, _ in points))
    ys = ticks(0, max(y for _, y in points))
    floor = HEIGHT - BOTTOM

    def left(x: float) -> int:
        return round(LEFT + (x - xs[0]) / (xs[-1] - xs[0]) * (WIDTH - LEFT - RIGHT))

    def top(y: float) -> int:
        return round(floor - y / ys[-1] * (floor - TOP))

    out = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="12">',
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>',
        f'<rect x="{left(0)}" y="{TOP}" width="{left(shaded_until) - left(0)}" height="{floor - TOP}" fill="#f1ede2"/>',
        f'<text x="{LEFT}" y="18">{y_title}</text>',
        f'<text x="{WIDTH // 2}" y="{HEIGHT - 8}" text-anchor="middle">{x_title}</text>',
    ]
    for y in ys:
        out.append(f'<path d="M{LEFT} {top(y)}H{WIDTH - RIGHT}" stroke="#ddd"/>')
        out.append(f'<text x="{LEFT - 6}" y="{top(y) + 4}" text-anchor="end">{y:g}</text>')
    out += [f'<text x="{left(x)}" y="{floor + 16}" text-anchor="middle">{x:g}</text>' for x in xs]
    for index, (name, line) in enumerate(lines.items()):
        path = " ".join(f"{left(x)},{top(y)}" for x, y in line)
        colour = COLOURS[index]
        out.append(f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="2"/>')
        out += [f'<circle cx="{left(x)}" cy="{top(y)}" r="2.5" fill="{colour}"/>' for x, y in line]
        out.append(f'<text x="{WIDTH - RIGHT - 70 * index}" y="18" text-anchor="end" fill="{colour}">{name}</text>')
    return "\n".join([*out, "</svg>"])


def latency(result: dict[str, Any]) -> str:
    seconds = result["latency_series"]
    lines = {name: [(s["second"], s[f"{name}_ms"]) for s in seconds] for name in ("p99", "p50")}
    return chart(lines, "Seconds since the revocation; the repair is shaded", "Live latency, ms", result["repair_s"])


def closure(results: list[dict[str, Any]]) -> str:
    line = sorted((result["actions_repaired"] / 1000, result["repair_s"]) for result in results)
    return chart({"repair_s": line}, "Thousands of actions repaired", "Seconds")


if __name__ == "__main__":
    if len(sys.argv) < 3 or sys.argv[1] not in ("latency", "closure"):
        sys.exit(__doc__)
    loaded = [json.loads(Path(name).read_text().splitlines()[-1]) for name in sys.argv[2:]]
    print(latency(loaded[0]) if sys.argv[1] == "latency" else closure(loaded))
