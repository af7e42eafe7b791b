// The configuration's versions, whom the latest waits for, and what is still to be handed over.

import { h } from "./dom.js";
import { count, moment, some, sum } from "./format.js";
import { gauge, heading, line, lines, muted, pill, row, table, verbatim } from "./parts.js";

/** @import { Cluster, Handover, Status, Version } from "./types.js" */

const MOST_VERSIONS = 4;
const MOST_LAGGARDS = 24;

/** @param {Status} status @param {Version[]} history oldest first */
export function changesPanel(status, history) {
  if (status.version === 0) {
    return [
      heading("Configuration"),
      muted("There is none yet; see “tenure config inject --help”."),
    ];
  }
  const rows = history
    .slice(-MOST_VERSIONS)
    .reverse()
    .map(({ version, timestamp, summary, comment, author }) =>
      row([
        h("b", {}, `v${version}`),
        h("span", { class: "tight", title: timestamp }, moment(timestamp)),
        h(
          "span",
          {},
          summary,
          author && h("span", { class: "muted" }, " by ", verbatim(author)),
          comment && h("span", { class: "muted" }, " · ", verbatim(comment)),
        ),
      ]),
    );
  return [
    heading(
      "Configuration",
      `version ${status.version} is ${status.settled ? "settled" : "spreading"}`,
    ),
    ...(status.settled ? [] : spread(status)),
    rows.length > 0 && table(["Version", "Made", "Change"], rows),
  ];
}

/** @param {Status} status */
function spread({ version, clusters, lagging }) {
  const hosts = sum(clusters, (cluster) => cluster.hostCount);
  const have = sum(clusters, (cluster) => (cluster.version < version ? 0 : cluster.hostsUpToDate));
  const unnamed = lagging.length - MOST_LAGGARDS;
  return [
    gauge([["info", have]], hosts, `on ${count(have)} of the ${count(hosts)} hosts in reach`),
    lagging.length > 0 &&
      h(
        "p",
        { class: "pills" },
        "Waits for",
        ...lagging.slice(0, MOST_LAGGARDS).map((who) => pill("warn", who)),
        unnamed > 0 && `and ${count(unnamed)} more`,
      ),
  ];
}

/** @param {Status} status */
export function handoverPanel({ unfinished, stranded, clusters }) {
  if (unfinished.length === 0) {
    return [heading("Handover", "every record is where the configuration puts it")];
  }
  const moving = unfinished.filter((list) => list.waitsFor.length === 0);
  const busy = clusters.filter((cluster) => cluster.handover.length > 0);
  return [
    heading("Handover", `${some(unfinished.length, "list")} unfinished`),
    busy.length > 0 && table(["Cluster", "Shards handed over", "Lists"], busy.map(progress)),
    lines([...stranded, ...moving].map(describe), 4),
  ];
}

/** @param {Cluster} cluster */
function progress({ name, handover }) {
  const done = sum(handover, (list) => list.shardsDone);
  const all = sum(handover, (list) => list.shards);
  const bar = gauge([["info", done]], all, `${count(done)} / ${count(all)}`);
  return row([name, bar, count(handover.length)]);
}

/** @param {Handover} list */
function describe({ what, from, to, waitsFor }) {
  const text = `${what}: from ${from.join("+")} to ${to.join("+")}`;
  return waitsFor.length > 0
    ? line("bad", `${text}; stranded, waiting for ${waitsFor.join(", ")}`)
    : line("info", text);
}
