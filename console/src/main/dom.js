// Builds elements. A string only ever becomes a text node, so users' text cannot become markup.

/** @import { Child } from "./types.js" */
/** @typedef {Record<string, string | number>} Attributes */

/** @param {Element} element @param {Attributes} attributes @param {Child[]} children */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...present(children));
  return element;
}

/** @param {Child[]} children */
const present = (children) => children.filter((child) => child !== false && child !== undefined);

/** @param {string} tag @param {Attributes} attributes @param {...Child} children */
export const h = (tag, attributes, ...children) =>
  fill(document.createElement(tag), attributes, children);

/** @param {string} tag @param {Attributes} attributes @param {...Child} children */
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * Gives an element these children, changing only what differs, so that focus, a selection, a
 * tooltip and an opened list all outlast a refresh.
 * @param {string} id @param {Child[]} children
 */
export function show(id, children) {
  patchChildren(byId(id), h("div", {}, ...children));
}

/** @param {Element} shown @param {Element} wanted */
function patchChildren(shown, wanted) {
  const old = [...shown.childNodes];
  const fresh = [...wanted.childNodes];
  fresh.forEach((node, i) => (i < old.length ? patch(old[i], node) : shown.append(node)));
  old.slice(fresh.length).forEach((node) => node.remove());
}

/** @param {ChildNode} shown @param {ChildNode} wanted */
function patch(shown, wanted) {
  if (shown.isEqualNode(wanted)) return;
  if (
    !(shown instanceof Element && wanted instanceof Element) ||
    shown.tagName !== wanted.tagName
  ) {
    shown.replaceWith(wanted);
    return;
  }
  for (const name of shown.getAttributeNames()) {
    if (name !== "open" && !wanted.hasAttribute(name)) shown.removeAttribute(name);
  }
  for (const { name, value } of wanted.attributes) shown.setAttribute(name, value);
  patchChildren(shown, wanted);
}
