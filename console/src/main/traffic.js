// Load and waits over time, for the group or one cluster.

import { chart, linear, logarithmic } from "./chart.js";
import { h } from "./dom.js";
import { duration, rate } from "./format.js";
import { heading } from "./parts.js";

/** @import { Load, Point, Sample } from "./types.js" */
/** @typedef {{ width: number, pointerX?: number }} Frame */

const WAITS = {
  local: "info",
  protected: "idle",
  roaming: "violet",
  first: "teal",
  minted: "pink",
  contended: "warn",
  write: "good",
};

/**
 * @param {Sample[]} samples @param {string | undefined} cluster undefined for the whole group
 * @param {(load: Load) => number | undefined} figure @returns {Point[]}
 */
export function pointsOf(samples, cluster, figure) {
  return samples.map((sample) => {
    const load = cluster === undefined ? sample.total : sample.clusters.get(cluster);
    return [sample.at, load && figure(load)];
  });
}

/** @param {Sample[]} samples @param {string | undefined} cluster @param {Frame} frame */
export function loadPanel(samples, cluster, frame) {
  const series = [
    { name: "activations", tone: "info", points: pointsOf(samples, cluster, (l) => l.activations) },
    { name: "writes", tone: "good", points: pointsOf(samples, cluster, (l) => l.writes) },
    { name: "failed", tone: "bad", points: pointsOf(samples, cluster, (l) => l.failed) },
  ];
  const label = `calls a second, in ${cluster ?? "all clusters"}`;
  return [
    heading("Load", label, cluster !== undefined && h("a", { href: "#" }, "Show all clusters")),
    ...chart(series, { ...frame, label, scale: linear, format: rate }),
  ];
}

/** @param {Sample[]} samples @param {string | undefined} cluster @param {Frame} frame */
export function waitsPanel(samples, cluster, frame) {
  const series = Object.entries(WAITS).map(([name, tone]) => ({
    name,
    tone,
    points: pointsOf(samples, cluster, (load) => load.waits[name]?.p99Ms),
  }));
  const label = `p99 at the hosts, in ${cluster ?? "all clusters"}`;
  return [
    heading("Waits", label),
    ...chart(series, { ...frame, label, scale: logarithmic, format: duration }),
  ];
}
