// The group at a glance, and a row for each cluster.

import { sparkline } from "./chart.js";
import { h } from "./dom.js";
import { NONE, count, duration, rate, some, sum } from "./format.js";
import { gauge, heading, pill, row, table } from "./parts.js";
import { conformance } from "./racks.js";
import { pointsOf } from "./traffic.js";

/** @import { Cluster, Load, Sample, Status } from "./types.js" */

/** @param {string} label @param {string} value @param {string} remark @param {string} [tone] */
const tile = (label, value, remark, tone) =>
  h(
    "div",
    { class: "tile" },
    h("p", { class: "muted" }, label),
    h("strong", tone ? { class: `toned ${tone}` } : {}, value),
    h("p", { class: "muted" }, remark),
  );

/** @param {Status} status @param {Sample | undefined} latest */
export function summary(status, latest) {
  const joined = status.clusters.filter((cluster) => cluster.state === "joined");
  const dark = joined.filter((cluster) => cluster.dark).length;
  const hosts = joined.flatMap((cluster) => cluster.hosts);
  const up = hosts.filter((host) => host.up).length;
  const layouts = joined.flatMap((cluster) => cluster.layout ?? []);
  const classes = layouts.flatMap((layout) => layout.classes);
  const shards = sum(classes, (each) => each.shards);
  const conforming = sum(classes, (each) => each.conforming);
  const lost = sum(layouts, (layout) => layout.lostShards);
  const unavailable = sum(layouts, (layout) => layout.unavailableShards);
  const toCopy = sum(layouts, (layout) => layout.replicasToCopy);
  const load = latest?.total;
  const settled = status.settled ? "settled" : "spreading";
  return [
    tile(
      "Configuration",
      status.version > 0 ? `v${status.version}` : NONE,
      status.version > 0 ? `${settled}, ${some(joined.length, "cluster")} joined` : "none yet",
      status.settled ? undefined : "warn",
    ),
    tile(
      "Hosts up",
      `${count(up)} / ${count(hosts.length)}`,
      dark > 0 ? `not counting ${some(dark, "dark cluster")}` : "in the joined clusters",
      up < hosts.length || dark > 0 ? "warn" : undefined,
    ),
    tile(
      "Shards conforming",
      // Rounded down, so that 100% means all.
      shards > 0 ? `${Math.floor((1000 * conforming) / shards) / 10}%` : NONE,
      lost > 0
        ? `${some(lost, "shard")} LOST`
        : unavailable > 0
          ? `${some(unavailable, "shard")} unavailable`
          : `${some(toCopy, "replica")} to copy`,
      unavailable > 0 ? "bad" : conforming < shards ? "warn" : undefined,
    ),
    tile(
      "Activations a second",
      rate(load?.activations),
      `${rate(load?.failed)} failed calls a second`,
    ),
    tile(
      "Activation at home, p99",
      duration((load?.waits.local ?? load?.waits.protected)?.p99Ms),
      besideTheP99(load?.waits ?? {}),
    ),
  ];
}

/**
 * Grants that ask a standby would hide a slow disk, so the two kinds are never mixed.
 * @param {Load["waits"]} waits
 */
function besideTheP99({ local, protected: guarded }) {
  const median = `median ${duration((local ?? guarded)?.p50Ms)}`;
  if (!guarded) return median;
  return local
    ? `${median}; p99 ${duration(guarded.p99Ms)} with a standby`
    : `${median}, with a standby`;
}

/** @param {Load["waits"]} waits */
const p99sAtHome = ({ local, protected: guarded }) =>
  [local, guarded].flatMap((wait) => (wait ? duration(wait.p99Ms) : [])).join(" / ") || NONE;

/** @param {Status} status @param {Sample[]} samples @param {string | undefined} chosen */
export function clustersPanel(status, samples, chosen) {
  const columns = [
    "Cluster",
    "State",
    "Version, and hosts that have it",
    "Hosts up",
    "Shards conforming",
    "Activations a second",
    "At home, p99",
    "Round trip",
  ];
  const rows = status.clusters.map((cluster) => {
    const { name, hosts, layout, roundTripMs } = cluster;
    const load = samples.at(-1)?.clusters.get(name);
    const up = hosts.filter((host) => host.up).length;
    const spark = sparkline(pointsOf(samples, name, (each) => each.activations));
    const cells = [
      h("a", { href: `#${name}` }, name),
      state(cluster, status),
      version(cluster, status.version),
      hosts.length > 0
        ? h(
            "span",
            up < hosts.length ? { class: "toned warn" } : {},
            `${count(up)} / ${count(hosts.length)}`,
          )
        : NONE,
      layout?.classes.length ? conformance(layout.classes) : NONE,
      h("span", { class: "gauge" }, spark, rate(load?.activations)),
      p99sAtHome(load?.waits ?? {}),
      roundTripMs === undefined ? NONE : `${roundTripMs} ms`,
    ];
    return row(cells, name === chosen ? "chosen" : "");
  });
  return [heading("Clusters", "choose one for its load and racks"), table(columns, rows)];
}

/** @param {Cluster} cluster @param {Status} status */
function state({ name, state, dark }, status) {
  const joined = state === "joined";
  return h(
    "span",
    { class: "gauge" },
    pill(joined ? "good" : "idle", state),
    dark && pill(joined ? "bad" : "idle", "dark"),
    status.safeToSwitchOff.includes(name) && pill("info", "safe to switch off"),
  );
}

/** @param {Cluster} cluster @param {number} latest */
function version({ dark, version, hostCount, hostsUpToDate }, latest) {
  if (dark || version === 0) return NONE;
  const text = `v${version} on ${count(hostsUpToDate)} / ${count(hostCount)}`;
  return version < latest
    ? gauge([["warn", hostsUpToDate]], hostCount, `${text}, behind`)
    : gauge([["info", hostsUpToDate]], hostCount, text);
}
