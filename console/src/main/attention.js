// What an operator should look at, worst first.

import { some } from "./format.js";
import { heading, line, lines } from "./parts.js";

/** @import { Cluster, Status } from "./types.js" */
/** @typedef {[tone: "lost" | "bad" | "warn" | "info", text: string]} Concern */

const ORDER = ["lost", "bad", "warn", "info"];
const NAMED_HOSTS = 6;

/** @param {Cluster} cluster @returns {Concern[]} */
export function concerns({ name, state, dark, notes, hosts, layout }) {
  /** @type {Concern[]} */
  const found = [];
  /** @param {unknown} holds @param {Concern[0]} tone @param {string} text */
  const note = (holds, tone, text) => holds && found.push([tone, `${name}: ${text}`]);

  note(dark && state === "joined", "bad", "does not answer");
  notes.forEach((text) => note(true, "warn", text));
  const down = hosts.filter((host) => !host.up).map((host) => host.name);
  const named = down.slice(0, NAMED_HOSTS).join(", ") + (down.length > NAMED_HOSTS ? ", …" : "");
  note(down.length, "warn", `${some(down.length, "host")} down (${named})`);
  if (layout) {
    const { unavailableShards, lostShards, shardsAtOneCopy, pace } = layout;
    const waiting = unavailableShards - lostShards;
    note(lostShards, "lost", `${some(lostShards, "shard")} LOST: no disk has a current copy`);
    note(waiting, "bad", `${some(waiting, "shard")} unavailable`);
    note(shardsAtOneCopy, "bad", `${some(shardsAtOneCopy, "shard")} down to one copy`);
    layout.sick.forEach((host) => note(true, "warn", `${host.name} is set aside: ${host.reason}`));
    layout.brokenPaths?.forEach((path) => note(true, "warn", path.text));
    note(pace.paused, "warn", "repair is paused");
    for (const { name: type, unmet, relaxed } of layout.classes) {
      note(
        unmet,
        "bad",
        `the rules of ${type} are unmet, so writes fail on ${some(unmet, "shard")}`,
      );
      note(relaxed, "info", `a prefer rule of ${type} is bent on ${some(relaxed, "shard")}`);
    }
  }
  return found;
}

/** @param {Status} status */
export function attentionPanel(status) {
  const found = status.clusters.flatMap(concerns);
  if (status.stranded.length > 0) {
    const dark = [...new Set(status.stranded.flatMap((list) => list.waitsFor))].join(", ");
    found.push(["bad", `Records are stranded, waiting for ${dark}`]);
  }
  if (status.problem) found.push(["warn", status.problem]);
  for (const type of status.unprotected) {
    found.push(["warn", `${type} would not yet survive the loss of a cluster`]);
  }
  found.sort(([one], [other]) => ORDER.indexOf(one) - ORDER.indexOf(other));
  const items = found.map(([tone, text]) => line(tone === "lost" ? "bad" : tone, text));
  return found.length > 0 ? [heading("Needs attention"), lines(items, 4)] : [];
}
