// The small pieces that the panels share.

import { h, svg } from "./dom.js";
import { count } from "./format.js";

/** @import { Child } from "./types.js" */

/** @param {Child} title @param {string} [remark] @param {Child} [link] */
export const heading = (title, remark, link) =>
  h("h2", {}, title, remark && h("span", { class: "muted" }, remark), link);

/** @param {string} tone @param {string} text */
export const pill = (tone, text) => h("span", { class: `pill ${tone}` }, text);

/** @param {string} text */
export const muted = (text) => h("p", { class: "muted" }, text);

/** Users' text, whose writing direction must not reorder its neighbours. @param {string} text */
export const verbatim = (text) => h("bdi", { class: "free" }, text);

/** @param {string} tone @param {...Child} text */
export const line = (tone, ...text) => h("li", { class: `dot ${tone}` }, ...text);

/** The first few lines, with the rest folded away. @param {Element[]} items */
export function lines(items, shown = 5) {
  const rest = items.slice(shown);
  const summary = h("summary", {}, `and ${count(rest.length)} more`);
  const folded = rest.length > 0 && h("li", {}, h("details", {}, summary, h("ul", {}, ...rest)));
  return items.length > 0 && h("ul", { class: "lines" }, ...items.slice(0, shown), folded);
}

/** A bar of parts of a whole, and its words. @param {[string, number][]} parts tones and sizes
 * @param {number} whole @param {string} text */
export function gauge(parts, whole, text) {
  let x = 0;
  const rects = parts.map(([tone, size]) => {
    const width = whole > 0 ? (100 * size) / whole : 0;
    x += width;
    return svg("rect", { class: tone, x: `${x - width}%`, width: `${width}%`, height: "100%" });
  });
  return h("span", { class: "gauge" }, svg("svg", { class: "bar" }, ...rects), text);
}

/** @param {Child[]} cells */
export const row = (cells, style = "") =>
  h("tr", { class: style }, ...cells.map((cell) => h("td", {}, cell)));

/** @param {string[]} columns @param {Element[]} rows */
export function table(columns, rows) {
  const head = h("tr", {}, ...columns.map((name) => h("th", { scope: "col" }, name)));
  const whole = h("table", {}, h("thead", {}, head), h("tbody", {}, ...rows));
  return h("div", { class: "scroll" }, whole);
}
