// Keeps what the host has said, and draws the panels from it. The chosen cluster is in the URL.

import { get, reason, whileVisible } from "./api.js";
import { attentionPanel, concerns } from "./attention.js";
import { changesPanel, handoverPanel } from "./changes.js";
import { clustersPanel, summary } from "./clusters.js";
import { byId, show } from "./dom.js";
import { clock, sum } from "./format.js";
import { offerClasses, startLookUp } from "./lookup.js";
import { racksPanel } from "./racks.js";
import { loadPanel, waitsPanel } from "./traffic.js";

/** @import { LoadReport, Sample, Status, Version } from "./types.js" */

const PERIOD_MS = 2000;
const KEPT_MS = 10 * 60_000;
const CARD_EDGES = 34;

/** @type {Status | undefined} */
let status;
/** @type {Version[]} */
let history = [];
/** @type {Sample[]} */
let samples = [];
/** @type {number | undefined} */
let pointerX;
/** Why each question last went unanswered. @type {Map<unknown, string>} */
const troubles = new Map();

async function askStatus() {
  const whole = /** @type {Status} */ (await get("v1/status"));
  // Those that were safe to switch off, and now are off, need nobody's eye.
  const clusters = whole.clusters.filter(
    ({ name, dark }) => !dark || !whole.safeToSwitchOff.includes(name),
  );
  status = { ...whole, clusters };
  show("source", [`Seen from ${status.host} at ${clock(Date.now())}`]);
  if ((history.at(-1)?.version ?? 0) !== status.version) {
    const [past, listing] = await Promise.all([get("v1/config/history"), get("v1/classes")]);
    history = past.versions;
    offerClasses(Object.keys(listing.classes));
  }
}

async function askLoad() {
  const { total, clusters } = /** @type {LoadReport} */ (await get("v1/load"));
  const at = Date.now();
  samples = samples.filter((sample) => at - sample.at < KEPT_MS);
  samples.push({ at, total, clusters: new Map(Object.entries(clusters)) });
}

/** A status lists every host, so a large group is asked less often: every 6 s at 3,000 hosts. */
function statusPeriodMs() {
  return Math.max(PERIOD_MS, 2 * sum(status?.clusters ?? [], (cluster) => cluster.hostCount));
}

/** @param {() => Promise<void>} question @param {() => number} periodMs */
function keepAsking(question, periodMs) {
  void whileVisible(async () => {
    await question().then(
      () => troubles.delete(question),
      (failure) => troubles.set(question, reason(failure)),
    );
    draw();
  }, periodMs);
}

const chosen = () => status?.clusters.find((cluster) => `#${cluster.name}` === location.hash);

function draw() {
  show("trouble", troubles.size > 0 ? [[...new Set(troubles.values())].join(" ")] : []);
  document.querySelector("main")?.classList.toggle("stale", troubles.has(askStatus));
  if (!status) return;
  const { clusters, host } = status;
  const inspected =
    chosen() ??
    clusters.find((cluster) => cluster.hosts.length > 0 && concerns(cluster).length > 0) ??
    clusters.find((cluster) => host.startsWith(`${cluster.name}/`));
  show("attention", attentionPanel(status));
  show("summary", summary(status, samples.at(-1)));
  show("clusters", clustersPanel(status, samples, chosen()?.name));
  show("racks", inspected ? racksPanel(inspected) : []);
  show("changes", changesPanel(status, history));
  show("handover", handoverPanel(status));
  drawCharts();
}

function drawCharts() {
  for (const [id, panel] of Object.entries({ load: loadPanel, waits: waitsPanel })) {
    const width = byId(id).offsetWidth - CARD_EDGES;
    show(id, panel(samples, chosen()?.name, { width, pointerX }));
  }
}

for (const id of ["load", "waits"]) {
  byId(id).addEventListener("pointermove", ({ target, clientX }) => {
    const plot = /** @type {Element} */ (target).closest(".chart");
    pointerX = plot ? clientX - plot.getBoundingClientRect().left : undefined;
    drawCharts();
  });
  byId(id).addEventListener("pointerleave", () => {
    pointerX = undefined;
    drawCharts();
  });
}
addEventListener("resize", drawCharts);
addEventListener("hashchange", draw);
startLookUp();
drawCharts();
keepAsking(askStatus, statusPeriodMs);
keepAsking(askLoad, () => PERIOD_MS);
