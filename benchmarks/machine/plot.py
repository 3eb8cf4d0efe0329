"""plot.py RUN.json > PLOT.svg: each second's worst freshness in a run of `tidewater bench`, on a logarithmic scale."""

import json
import math
import sys

LEFT, TOP, WIDTH, HEIGHT = 60, 30, 720, 220
LOW_MS, HIGH_MS = 100, 10_000


def height_of(milliseconds):
    return TOP + HEIGHT * math.log(HIGH_MS / min(max(milliseconds, LOW_MS), HIGH_MS)) / math.log(HIGH_MS / LOW_MS)


with open(sys.argv[1]) as file:
    timeline = json.load(file)["timeline"]
worst = {second["second"]: second["freshness_max_ms"] for second in timeline if second["freshness_max_ms"]}
length_s = max(worst) + 1
step = WIDTH / length_s
print('<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 800 280" font-family="sans-serif" font-size="12">')
print(f'<rect width="800" height="280" fill="white"/><text x="{LEFT}" y="18">Worst freshness in each second</text>')
for level in (100, 250, 1_000, 10_000):
    print(f'<path d="M{LEFT} {height_of(level):.0f}h{WIDTH}" stroke="#ddd"/>')
    print(f'<text x="{LEFT - 6}" y="{height_of(level) + 4:.0f}" text-anchor="end">{level / 1000:g} s</text>')
for second in range(0, length_s, 10):
    print(f'<text x="{LEFT + second * step:.0f}" y="{TOP + HEIGHT + 18}" text-anchor="middle">{second} s</text>')
points = " ".join(f"{LEFT + second * step:.0f},{height_of(value):.0f}" for second, value in worst.items())
print(f'<polyline points="{points}" fill="none" stroke="#0b5cad" stroke-width="1.8"/></svg>')
