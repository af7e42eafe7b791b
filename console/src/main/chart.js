// Lines over time.

import { h, svg } from "./dom.js";
import { clock } from "./format.js";

/** @import { Point } from "./types.js" */
/** @typedef {{ name: string, tone: string, points: Point[] }} Series */
/** @typedef {{ ticks: number[], height: (value: number) => number }} Scale from 0 to 1 */

const HEIGHT = 170;
const LEFT = 46;
const TOP = 8;
const BOTTOM = HEIGHT - 20;
const SHORTEST_MS = 60_000;
/** Longer than this between samples, and the page was hidden or the host silent. */
const GAP_MS = 10_000;

/** @param {number[]} values @returns {Scale} */
export function linear(values) {
  const quarter = Math.max(4, ...values) / 4;
  const unit = 10 ** Math.floor(Math.log10(quarter));
  const step = unit * ([1, 1.5, 2, 3, 5].find((factor) => factor * unit >= quarter) ?? 10);
  return { ticks: [0, 1, 2, 3, 4].map((i) => i * step), height: (value) => value / step / 4 };
}

/** For waits, which run from under a millisecond to seconds. @param {number[]} values
 * @returns {Scale} */
export function logarithmic(values) {
  const low = Math.floor(Math.log10(Math.min(1, ...values)));
  const decades = Math.ceil(Math.log10(Math.max(100, ...values))) - low;
  return {
    ticks: Array.from({ length: decades + 1 }, (_, i) => 10 ** (low + i)),
    height: (value) => (Math.log10(value) - low) / decades,
  };
}

/** @param {Point[]} points */
const valuesOf = (points) => points.flatMap(([, value]) => value ?? []);

/** @param {Point[]} points @param {number} left @param {number} right */
function timeAxis(points, left, right) {
  const end = points.at(-1)?.[0] ?? Date.now();
  const start = Math.min(points[0]?.[0] ?? end, end - SHORTEST_MS);
  /** @param {number} at */
  const x = (at) => left + ((at - start) / (end - start)) * (right - left);
  return { start, end, x };
}

/** @param {Point[]} points @param {(at: number) => number} x @param {(v: number) => number} y */
function trace(points, x, y) {
  let last = -Infinity;
  let path = "";
  for (const [at, value] of points) {
    if (value !== undefined) {
      const place = `${x(at).toFixed(1)} ${y(value).toFixed(1)}`;
      path += at - last > GAP_MS ? `M${place}h0` : `L${place}`;
    }
    last = value === undefined ? -Infinity : at;
  }
  return path;
}

/**
 * A chart, and a legend with the values under the pointer, or else the latest.
 * @param {Series[]} series all with points at the same times
 * @param {{ label: string, width: number, pointerX?: number, scale: (values: number[]) => Scale,
 *   format: (value: number | undefined) => string }} options
 */
export function chart(series, { label, width, pointerX, scale, format }) {
  const times = series[0].points;
  const { start, end, x } = timeAxis(times, LEFT, width - 2);
  const { ticks, height } = scale(series.flatMap((each) => valuesOf(each.points)));
  /** @param {number} value */
  const y = (value) => BOTTOM - height(value) * (BOTTOM - TOP);
  const pointed = pointerX === undefined ? -1 : times.findIndex(([at]) => x(at) >= pointerX);
  const cursor = pointed < 0 ? undefined : times[pointed][0];

  const grid = ticks.flatMap((tick) => [
    svg("line", { x1: LEFT, x2: width, y1: y(tick), y2: y(tick) }),
    svg("text", { x: LEFT - 8, y: y(tick) + 4, "text-anchor": "end" }, format(tick)),
  ]);
  const plot = svg(
    "svg",
    { class: "chart", role: "img", "aria-label": label },
    ...grid,
    ...Object.entries({ start, middle: cursor ?? (start + end) / 2, end })
      .filter(([anchor]) => cursor === undefined || anchor === "middle")
      .map(([anchor, at]) =>
        svg(
          "text",
          {
            x: Math.min(x(at), anchor === "end" ? width : width - 28),
            y: HEIGHT - 3,
            "text-anchor": anchor,
          },
          clock(at),
        ),
      ),
    ...series
      .map((each) => svg("path", { class: each.tone, d: trace(each.points, x, y) }))
      .reverse(),
    cursor !== undefined &&
      svg("line", { class: "cursor", x1: x(cursor), x2: x(cursor), y1: TOP, y2: BOTTOM }),
  );
  const legend = series.map(({ name, tone, points }) =>
    h("li", { class: `dot ${tone}` }, `${name} `, h("b", {}, format(points.at(pointed)?.[1]))),
  );
  return [plot, h("ul", { class: "legend" }, ...legend)];
}

/** @param {Point[]} points */
export function sparkline(points) {
  const { x } = timeAxis(points, 1, 89);
  const highest = Math.max(1, ...valuesOf(points));
  const d = trace(points, x, (value) => 17 - (16 * value) / highest);
  return svg("svg", { class: "spark info", width: 90, height: 18 }, svg("path", { d }));
}
