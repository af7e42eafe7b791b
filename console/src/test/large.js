// The status of a made-up group at full size, in the middle of a change and with trouble.

/** @import { Cluster, Status } from "../main/types.js" */

const SIZES = Object.entries({
  aus: 60, bra: 90, deu: 400, ind: 80, jpn: 170, kor: 110, sgp: 130,
  swe: 70, uae: 50, uks: 200, usc: 250, use: 1000, usw: 350, zaf: 40,
}); // prettier-ignore

/** @param {[string, number]} size @returns {Cluster} */
function cluster([name, hostCount]) {
  const hurt = name === "use";
  const repairing = hurt ? 61 : 0;
  return {
    name,
    state: "joined",
    dark: false,
    version: name === "zaf" ? 1 : 2,
    hostCount,
    hostsUpToDate: hurt ? hostCount - 20 : hostCount,
    roundTripMs: 100,
    notes: [],
    leader: "h1",
    hosts: Array.from({ length: hostCount }, (_, i) => ({
      name: `h${i + 1}`,
      address: `10.0.${i >> 8}.${i & 255}:7400`,
      up: !hurt || Math.floor(i / 20) !== 6,
      voter: i % 20 === 0 && i < 100,
      tags: { rack: `r${Math.floor(i / 20) + 1}` },
    })),
    layout: {
      classes: ["(directory)", "escrow", "inventory"].map((type) => ({
        name: type,
        shards: 1024,
        conforming: 1024 - repairing,
        underReplicated: repairing,
        relaxed: 0,
        unmet: 0,
        reasons: [],
      })),
      replicasToCopy: 3 * repairing,
      replicasWaiting: 0,
      shardsAtOneCopy: 0,
      unavailableShards: 0,
      lostShards: 0,
      sick: [],
      unavailable: [],
      pace: { paused: false },
      drains: [],
    },
    handover: hostCount > 300 ? [{ keeps: "directory slot 1", shardsDone: 700, shards: 1024 }] : [],
  };
}

/** @type {Status} */
export const LARGE = {
  host: "use/h1",
  version: 2,
  settled: false,
  clusters: SIZES.map(cluster),
  lagging: ["zaf (at version 1)", ...Array.from({ length: 20 }, (_, i) => `use/h${121 + i}`)],
  unfinished: Array.from({ length: 40 }, (_, slot) => ({
    what: `directory slot ${slot}`,
    from: ["use", "usw", "deu"],
    to: ["use", "usw", "aus"],
    waitsFor: [],
  })),
  stranded: [],
  unprotected: [],
  safeToSwitchOff: [],
};
