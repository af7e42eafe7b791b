// Who owns an object. Asking neither claims nor moves it.

import { get, reason } from "./api.js";
import { byId, h, show } from "./dom.js";
import { count } from "./format.js";
import { heading, muted, row, table, verbatim } from "./parts.js";

/** @import { Child, ObjectInfo, Versions } from "./types.js" */

const classes = /** @type {HTMLSelectElement} */ (byId("lookup-class"));
const id = /** @type {HTMLInputElement} */ (byId("lookup-id"));
let latest = 0;

/** @param {string[]} names */
export function offerClasses(names) {
  const chosen = classes.value;
  show(
    "lookup-class",
    names.map((name) => h("option", {}, name)),
  );
  if (names.includes(chosen)) classes.value = chosen;
}

export function startLookUp() {
  byId("lookup").addEventListener("submit", (event) => {
    event.preventDefault();
    void lookUp(classes.value, id.value);
  });
}

/** @param {string} className @param {string} objectId */
async function lookUp(className, objectId) {
  const turn = ++latest;
  const title = () => heading(verbatim(`${className}/${objectId}`));
  show("found", [title(), muted("Asking every cluster…")]);
  const past = find("history", className, objectId).then(describePast, (failure) =>
    reason(failure).startsWith("UNAVAILABLE") ? [muted(`No versions. ${reason(failure)}`)] : [],
  );
  const answer = await find("objects", className, objectId).then(describe, (failure) => [
    h("p", { class: "toned warn" }, reason(failure)),
  ]);
  if (turn === latest) show("found", [title(), ...answer]);
  const versions = await past;
  if (turn === latest && versions.length > 0) byId("found").append(...versions);
}

/** @param {"objects" | "history"} what @param {string} className @param {string} objectId */
async function find(what, className, objectId) {
  if (objectId === "." || objectId === "..") {
    throw new Error("A browser cannot put this id in a URL; use “tenure object show”.");
  }
  const path = `v1/${what}/${encodeURIComponent(className)}/${encodeURIComponent(objectId)}`;
  return get(what === "objects" ? `${path}?placement` : path);
}

/** @param {Versions} past */
function describePast({ versions, gaps }) {
  const rows = versions
    .map((each) =>
      row([each.time, each.kind, count(each.version), each.cluster, verbatim(each.writer)]),
    )
    .reverse();
  return [
    table(["Time", "Change", "Version", "Cluster", "Writer"], rows),
    ...gaps.map((gap) => muted(`Gap: ${gap}`)),
  ];
}

/** @param {ObjectInfo} object */
function describe({ owner, home, epoch, version, placement, changed }) {
  /** @param {string} name @param {Child} value */
  const fact = (name, value) => h("div", {}, h("dt", {}, name), h("dd", {}, value));
  const nameless = owner === undefined ? "nobody" : "a session with no label";
  const replicas = placement
    .filter((place) => place.replica !== "none")
    .map(({ host, replica, why }) => row([host, replica, why]));
  return [
    h(
      "dl",
      {},
      fact("Owner", owner ? verbatim(owner) : h("i", { class: "muted" }, nameless)),
      fact("Home", home),
      fact("Version", count(version)),
      fact("Epoch", epoch),
    ),
    changed &&
      h(
        "p",
        {},
        `Last change: ${changed.kind} at ${changed.at}`,
        changed.by && " by ",
        verbatim(changed.by),
      ),
    replicas.length > 0 && table(["Host", "Replica", "Why there"], replicas),
  ];
}
