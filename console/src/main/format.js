// Numbers as people read them. A missing one is a dash.

const whole = new Intl.NumberFormat("en");
const rough = new Intl.NumberFormat("en", { maximumSignificantDigits: 3, notation: "compact" });

export const NONE = "–";

/** @param {number} value */
export const count = (value) => whole.format(value);

/** @param {number} value @param {string} noun */
export const some = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;

/** @param {number | undefined} value */
export const rate = (value) => (value === undefined ? NONE : rough.format(value));

/** @param {number | undefined} ms */
export function duration(ms) {
  if (ms === undefined) return NONE;
  const rounded = Number(ms.toPrecision(2));
  return rounded < 1000 ? `${rounded} ms` : `${rounded / 1000} s`;
}

/** @param {number} at */
export const clock = (at) => new Date(at).toLocaleTimeString("en-GB");

/** In the viewer's time zone, with the date unless it is today's. @param {string} timestamp */
export function moment(timestamp) {
  const date = new Date(timestamp);
  const today = date.toDateString() === new Date().toDateString();
  return today ? clock(date.getTime()) : date.toLocaleString("sv");
}

/** Puts h2 before h10. */
export const naturally = new Intl.Collator("en", { numeric: true }).compare;

/** @template T @param {T[]} items @param {(item: T) => number} part */
export const sum = (items, part) => items.reduce((total, item) => total + part(item), 0);
