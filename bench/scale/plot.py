"""Draws a run's throughput and p99 through its events."""

from pathlib import Path
from typing import Any

from matplotlib.figure import Figure  # type: ignore[import-not-found, unused-ignore]

from scale.results import Results


def draw(results: Results, file: Path) -> None:
    run, stayed = results.run, results.phases[-1].stayed
    losses = ",".join(event.what for event in results.events if event.loses_racks())
    series = {
        "all": results.series(results.clusters),
        "stayed": results.series(stayed),
        "untouched": results.series(tuple(each for each in stayed if each not in losses)),
    }
    figure = Figure(figsize=(11, 5.5), layout="constrained")
    rates, waits = figure.subplots(2, 1, sharex=True)

    def line(axes: Any, points: list[Any], key: str, label: str, colour: str) -> None:
        seconds = [point["epochSecond"] - run["from"] for point in points]
        axes.plot(seconds, [point[key] for point in points], label=label, color=colour, lw=1)

    line(rates, series["all"], "granted", "granted", "tab:blue")
    line(rates, series["all"], "refused", "refused", "tab:red")
    line(waits, series["stayed"], "localP99Ms", "clusters that stayed (a refusal is 60 s)", "gray")
    line(waits, series["untouched"], "localP99Ms", "those of them that lost no rack", "tab:blue")
    rates.set(ylabel="activations a second", ylim=(0, None))
    waits.set(ylabel="local p99 of each second, ms", xlabel="seconds", yscale="log")
    for index, event in enumerate(run["events"]):
        place = (event["second"], 1.02 + 0.08 * (index % 3))
        label = event["kind"] if "/" in event["what"] else f"{event['kind']} {event['what']}"
        rates.annotate(label, place, xycoords=("data", "axes fraction"), fontsize=8, ha="center")
        for axes in (rates, waits):
            axes.axvline(event["second"], color="black", lw=0.5, ls=":")
    for axes in (rates, waits):
        axes.legend(loc="upper left", fontsize=8)
    figure.savefig(file, dpi=110)
