"""plot.py RUN.json > PLOT.svg: each second's worst freshness in a run of `tidewater bench`, on a logarithmic scale.

Faults are marked, and so is each spell in which a replica was out of step."""

import json
import math
import sys

LEFT, TOP, WIDTH, HEIGHT = 60, 30, 720, 220
LOW_MS, HIGH_MS = 30, 30_000
SHADES = ("#f6d9a8", "#cfe3c4", "#dcd0ee")


def height_of(milliseconds):
    return TOP + HEIGHT * math.log(HIGH_MS / min(max(milliseconds, LOW_MS), HIGH_MS)) / math.log(HIGH_MS / LOW_MS)


with open(sys.argv[1]) as file:
    run = json.load(file)
worst = {second["second"]: second["freshness_max_ms"] for second in run["timeline"] if second["freshness_max_ms"]}
length_s = max(worst) + 1
step = WIDTH / length_s
print('<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 800 280" font-family="sans-serif" font-size="12">')
print(f'<rect width="800" height="280" fill="white"/><text x="{LEFT}" y="18">Worst freshness in each second</text>')
for spell in run["out_of_step"]:
    width = (min(spell["until_s"] or length_s, length_s) - spell["from_s"]) * step
    shade = SHADES[spell["replica"] % len(SHADES)]
    place = f'x="{LEFT + spell["from_s"] * step:.0f}" y="{TOP}" width="{max(width, 0):.0f}" height="{HEIGHT}"'
    print(f'<rect {place} fill="{shade}" opacity="0.7"/>')
for column, replica in enumerate(sorted({spell["replica"] for spell in run["out_of_step"]})):
    left = LEFT + 240 + 160 * column
    print(f'<rect x="{left}" y="8" width="12" height="12" fill="{SHADES[replica % len(SHADES)]}"/>')
    print(f'<text x="{left + 16}" y="18">replica {replica} out of step</text>')
for level in (100, 250, 1_000, 10_000):
    print(f'<path d="M{LEFT} {height_of(level):.0f}h{WIDTH}" stroke="#ddd"/>')
    print(f'<text x="{LEFT - 6}" y="{height_of(level) + 4:.0f}" text-anchor="end">{level / 1000:g} s</text>')
for second in range(0, length_s, 10 * math.ceil(length_s / 150)):
    print(f'<text x="{LEFT + second * step:.0f}" y="{TOP + HEIGHT + 18}" text-anchor="middle">{second} s</text>')
for fault in run["faults"]:
    left = round(LEFT + fault["at_s"] * step)
    print(f'<path d="M{left} {TOP}v{HEIGHT}" stroke="#b3261e" stroke-dasharray="3 3"/>')
    print(f'<text transform="translate({left + 4} {TOP + 2}) rotate(90)" font-size="10" fill="#b3261e">{fault["what"]}</text>')
points = " ".join(f"{LEFT + second * step:.0f},{height_of(value):.0f}" for second, value in worst.items())
print(f'<polyline points="{points}" fill="none" stroke="#0b5cad" stroke-width="1.8"/></svg>')
