// One cluster's hosts by rack, with its repair and how well each class keeps its rules.

import { h } from "./dom.js";
import { NONE, count, naturally, some, sum } from "./format.js";
import { gauge, heading, line, lines, muted, row, table } from "./parts.js";

/** @import { ClassShards, Cluster, Host, Layout } from "./types.js" */

/** In a larger cluster a host is a small square, named when pointed at. */
const MOST_NAMED = 40;

/** @param {ClassShards[]} classes */
export function conformance(classes) {
  /** @param {"shards" | "conforming" | "relaxed" | "unmet"} part */
  const all = (part) => sum(classes, (each) => each[part]);
  return gauge(
    [
      ["good", all("conforming")],
      ["warn", all("relaxed")],
      ["bad", all("unmet")],
    ],
    all("shards"),
    `${count(all("conforming"))} / ${count(all("shards"))}`,
  );
}

/** @param {Cluster} cluster */
export function racksPanel(cluster) {
  const { name, hosts, leader, layout } = cluster;
  const title = `Racks of ${name}`;
  if (hosts.length === 0) {
    const why = cluster.dark ? "It does not answer." : "Open the console on one of its own hosts.";
    return [heading(title), muted(`Its hosts are not known here. ${why}`)];
  }
  const led = leader ? `led by ${leader}` : "with no leader";
  return [
    heading(title, `${some(hosts.length, "host")}, ${led}; voters are outlined`),
    racks(cluster),
    ...(layout ? [classes(layout), lines(repair(layout))] : []),
  ];
}

/** @param {Cluster} cluster */
function racks({ hosts, layout }) {
  const drained = new Set(layout?.drains.flatMap((drain) => drain.hosts));
  const sick = new Map(layout?.sick.map((host) => [host.name, `set aside: ${host.reason}`]));
  const dense = hosts.length > MOST_NAMED;
  /** @type {Map<string, Element[]>} */
  const byRack = new Map();
  for (const host of hosts.toSorted((one, other) => naturally(one.name, other.name))) {
    const rack = host.tags.rack ?? "no rack";
    if (!byRack.has(rack)) byRack.set(rack, []);
    const trouble = sick.get(host.name) ?? (drained.has(host.name) ? "drained" : undefined);
    byRack.get(rack)?.push(square(host, trouble, dense));
  }
  const boxes = [...byRack]
    .sort(([one], [other]) => naturally(one, other))
    .map(([rack, all]) => h("div", { class: "rack" }, h("h3", {}, rack), h("ul", {}, ...all)));
  return h("div", { class: dense ? "racks dense" : "racks" }, ...boxes);
}

/** @param {Host} host @param {string | undefined} trouble @param {boolean} dense */
function square({ name, address, up, voter, tags }, trouble, dense) {
  const [tone, state] = !up ? ["bad", "down"] : trouble ? ["warn", trouble] : ["good", "up"];
  const tagged = Object.entries(tags).map(([tag, value]) => `${tag}=${value}`);
  const title = [`${name} is ${state}`, address, ...tagged].join("\n");
  return h("li", { class: `host ${tone}${voter ? " voter" : ""}`, title }, !dense && name);
}

/** @param {Layout} layout */
function classes(layout) {
  /** @param {number} shards */
  const few = (shards) => (shards > 0 ? count(shards) : NONE);
  const rows = layout.classes.map((each) =>
    row([
      each.name,
      conformance([each]),
      few(each.underReplicated),
      few(each.relaxed),
      few(each.unmet),
    ]),
  );
  return table(["Class", "Shards conforming", "Short of a copy", "Relaxed", "Rules unmet"], rows);
}

/** @param {Layout} layout */
function repair({ replicasToCopy, replicasWaiting, pace, classes, drains, unavailable }) {
  const waiting =
    replicasWaiting > 0 ? `, of which ${count(replicasWaiting)} wait for a lost host` : "";
  const backlog = `${some(replicasToCopy, "replica")} to copy${waiting}`;
  return [
    ...unavailable.map(({ className, shard, reason }) =>
      line("bad", `Shard ${shard} of ${className} is unavailable: ${reason}`),
    ),
    replicasToCopy > 0
      ? line("warn", `Repair${pace.paused ? " is paused" : ""}: ${backlog}`)
      : line("idle", "Repair has nothing to copy"),
    ...classes.flatMap(({ name, unmet, reasons }) =>
      reasons.map((reason) => line(unmet > 0 ? "bad" : "warn", `${name}: ${reason}`)),
    ),
    ...drains.map(({ target, replicasLeft, stall }) =>
      line(
        stall ? "warn" : "info",
        `Draining ${target}: ${some(replicasLeft, "replica")} left`,
        stall && `; ${stall}`,
      ),
    ),
  ];
}
