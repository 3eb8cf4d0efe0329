"""Cut over time, one line a policy."""

from matplotlib import rcParams
from matplotlib.figure import Figure
from matplotlib.ticker import PercentFormatter

STYLES = {
    "hash": ("hash", "#8a8f98"),
    "xdgp": ("xDGP", "#d9822b"),
    "spinner": ("Spinner", "#a05fb4"),
    "frozen": ("frozen", "#56b4e9"),
    "adaptive": ("Tidewater", "#0b5cad"),
}


def plot(runs, title, path):
    """`runs` maps each policy to its stages, which are the same for all."""
    rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "tidewater", "font.size": 10})
    stages = next(iter(runs.values()))
    figure = Figure(figsize=(1 + 4.5 * len(stages), 4.2), layout="constrained")
    figure.suptitle(title)
    panels = figure.subplots(1, len(stages), squeeze=False)[0]
    for index, (panel, stage) in enumerate(zip(panels, stages)):
        end = max(run[index]["cuts"][-1][0] for run in runs.values())
        for policy, (label, colour) in STYLES.items():
            if policy in runs:
                # A stage ends when the cluster is idle, so its last cut would stand for ever.
                cuts = runs[policy][index]["cuts"]
                panel.plot(*zip(*cuts, (end, cuts[-1][1])), label=label, color=colour, linewidth=1.8)
        panel.axhline(stage["offline_cut"], label="KaMinPar, offline", color="black", linestyle="--", linewidth=1)
        panel.set(title=stage["title"], xlabel="seconds", ylim=(0, 1))
        panel.margins(x=0)
        panel.yaxis.set_major_formatter(PercentFormatter(1))
        panel.spines[["top", "right"]].set_visible(False)
        panel.grid(axis="y", alpha=0.3)
    panels[0].set_ylabel("edges cut")
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside lower center", ncols=6, frameon=False)
    figure.savefig(path, metadata={"Date": None})
