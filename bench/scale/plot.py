"""Draws a run's throughput and p99 through its events."""

from pathlib import Path
from typing import Any

from matplotlib.figure import Figure  # type: ignore[import-not-found, unused-ignore]


def draw(run: Any, everyone: list[Any], others: list[Any], file: Path) -> None:
    figure = Figure(figsize=(11, 5.5), layout="constrained")
    rates, waits = figure.subplots(2, 1, sharex=True)

    def line(axes: Any, series: list[Any], key: str, label: str, colour: str) -> None:
        seconds = [point["epochSecond"] - run["from"] for point in series]
        axes.plot(seconds, [point[key] for point in series], label=label, color=colour, lw=1)

    line(rates, everyone, "granted", "granted", "tab:blue")
    line(rates, everyone, "refused", "refused", "tab:red")
    line(waits, everyone, "localP99Ms", "all clusters (a refusal counts as 60 s)", "silver")
    line(waits, others, "localP99Ms", "clusters that were not added or retired", "tab:blue")
    rates.set(ylabel="activations a second", ylim=(0, None))
    waits.set(ylabel="local p99 of each second, ms", xlabel="seconds", yscale="log")
    for index, event in enumerate(run["events"]):
        place = (event["second"], 1.02 + 0.08 * (index % 2))
        label = f"{event['kind']} {event['what']}"
        rates.annotate(label, place, xycoords=("data", "axes fraction"), fontsize=8, ha="center")
        for axes in (rates, waits):
            axes.axvline(event["second"], color="black", lw=0.5, ls=":")
    for axes in (rates, waits):
        axes.legend(loc="upper left", fontsize=8)
    figure.savefig(file, dpi=110)
