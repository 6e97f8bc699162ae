// Builds the page from nodes. A string always becomes a text node, so no data is read as markup.

import { toast } from "./toast.js";

/** An element. `name` is a tag with classes, such as "div.card"; `properties` may be left out. */
export function el(name, ...rest) {
  const [tag, ...classes] = name.split(".");
  const node = document.createElement(tag);
  node.classList.add(...classes.filter(Boolean));
  if (rest[0]?.constructor === Object) Object.assign(node, rest.shift());
  node.append(...present(rest));
  return node;
}

const present = (children) => children.flat(Infinity).filter((child) => child || child === 0);

/**
 * Makes `parent` show `children`, keeping the nodes that have not changed, so that a refresh
 * disturbs neither a click, the focus nor selected text. A button that stays gets the new action.
 *
 * The list under the pointer is held still. If the rest of the refresh would move it, that waits.
 */
export function show(parent, ...children) {
  const fresh = parent.cloneNode();
  fresh.append(...present(children));
  const held = parent.querySelector("[data-list]:hover:has(tr)");
  // The browser would scroll a page that got shorter while its end was in view.
  parent.style.minHeight = held ? `${parent.getBoundingClientRect().height}px` : "";
  const twin = held && fresh.querySelector(`[data-list="${CSS.escape(held.dataset.list)}"]`);
  const waits = Boolean(held) && (!twin || wouldMove(held, parent, twin, fresh));
  parent.classList.toggle("waits", waits);
  if (held) mergeInPlace(held.querySelector("tbody"), [...(twin?.querySelectorAll("tbody tr") ?? [])]);
  if (!waits) merge(parent, [...fresh.childNodes], held);
}

/** Lays out the `fresh` page for a moment, to see where its `twin` of the held list would be. */
function wouldMove(held, page, twin, fresh) {
  const placeOf = (list, root) => {
    const place = [Math.round(list.getBoundingClientRect().top - root.getBoundingClientRect().top)];
    for (let node = list; node !== root; node = node.parentNode) {
      place.push(node.className, [...node.parentNode.childNodes].indexOf(node));
    }
    return place.join();
  };
  page.after(fresh);
  const moves = placeOf(twin, fresh) !== placeOf(held, page);
  fresh.remove();
  return moves;
}

function merge(parent, wanted, held = null) {
  wanted.forEach((fresh, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(fresh);
    else if (!old.cloneNode().isEqualNode(fresh.cloneNode())) old.replaceWith(fresh);
    else if (old !== held) {
      if (fresh.onclick) old.onclick = fresh.onclick;
      merge(old, [...fresh.childNodes], held);
    }
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

/** No row moves: one that has gone is greyed out, and new ones go at the end. */
function mergeInPlace(body, wanted) {
  const fresh = new Map(wanted.map((row) => [row.dataset.key, row]));
  const heights = [...body.children].map((old) => old.getBoundingClientRect().height);
  [...body.children].forEach((old, i) => {
    const row = fresh.get(old.dataset.key);
    fresh.delete(old.dataset.key);
    old.style.height ||= `${heights[i]}px`;
    old.inert = !row;
    if (row) mergeCells(old, row);
  });
  const room = Math.max(0, 2 * wanted.length - body.children.length);
  body.append(...[...fresh.values()].slice(0, room));
}

/** Text that wraps sets a row's height, so its cell keeps its size, and longer words scroll. */
function mergeCells(old, fresh) {
  [...old.cells].forEach((cell, i) => {
    const wraps = cell.classList.contains("text");
    const wanted = wraps ? fresh.cells[i].firstChild : fresh.cells[i];
    merge(wraps ? fixedFrameOf(cell) : cell, [...wanted.childNodes]);
  });
}

function fixedFrameOf(cell) {
  const frame = cell.firstChild;
  cell.style.minWidth = cell.style.maxWidth ||= `${cell.getBoundingClientRect().width}px`;
  frame.style.height ||= `${frame.getBoundingClientRect().height}px`;
  frame.style.overflowY = "auto";
  return frame;
}

export const badge = (tone, text) => el(`span.badge.${tone}`, text);
export const legend = (tone, text) => el(`span.legend.${tone}`, text);
export const muted = (...text) => el("span.muted", text);
export const empty = (text) => el("p.empty", text);

export const card = (title, aside, ...body) =>
  el("section.card", el("div.row.wrap", el("h2", title), el("div.row.end", aside)), body);

/**
 * `columns` are [heading, function from a row to its cell, optional class]. `keyOf` names a row,
 * so that it stays still under the pointer.
 */
export function table(columns, rows, keyOf, whenEmpty = "") {
  const head = columns.map(([heading, , kind = ""]) => el(`th.${kind}`, heading));
  const body = rows.map((row) => {
    const line = el("tr", columns.map(([, cell, kind = ""]) => el(`td.${kind}`, kind === "text" ? el("div", [cell(row)]) : [cell(row)])));
    line.dataset.key = keyOf(row);
    return line;
  });
  const list = el("div.scroll", rows.length ? el("table", el("thead", el("tr", head)), el("tbody", body)) : empty(whenEmpty));
  list.dataset.list = columns.map(([heading]) => heading).join();
  return list;
}

/** A bar that covers the fractions `from` to `to` of its track. */
export function meter(to, from = 0, tone = "") {
  const bar = el("div");
  bar.style.left = `min(${Math.round(from * 100)}%, 100% - 4px)`;
  bar.style.width = `${Math.round((to - from) * 100)}%`;
  return el(`div.meter.${tone}`, bar);
}

/**
 * A button that runs `action` and reports its outcome. `subject` names what the action
 * is aimed at, so that `show` never keeps one row's button for another row.
 */
export function button(label, subject, action, kind = "") {
  const fresh = el(`button.${kind}`, label);
  fresh.dataset.subject = subject;
  fresh.onclick = async (click) => {
    const node = click.currentTarget;
    node.disabled = true;
    try {
      const outcome = await action();
      if (outcome) toast(outcome);
    } catch (problem) {
      toast(problem.message);
    } finally {
      node.disabled = false;
    }
  };
  return fresh;
}

/** A key with spaces or other characters that a reader would not see is quoted, with escapes. */
export function nameOf(type, key) {
  const unseen = /[^\S ]|[\p{Cc}\p{Cf}\p{Default_Ignorable_Code_Point}\u2800]/gu;
  if (!/^[ "]| $| {2}/.test(key) && key.search(unseen) < 0) return `${type}/${key}`;
  const escape = (text) => text.split("").map((unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`).join("");
  return `${type}/${JSON.stringify(key).replace(unseen, escape)}`;
}

/** A link to an object's or a saga's page. */
export const link = (type, key) => el("a", { href: pageOf(type, key) }, nameOf(type, key));

export const pageOf = (type, key) => `#/open/${encodeURIComponent(type)}/${encodeURIComponent(key)}`;

/** Indented JSON, in colour. */
export function json(value) {
  const text = JSON.stringify(value ?? null, null, 2);
  if (text.length > 50_000) return el("pre", text);
  const parts = text.split(/("(?:[^"\\]|\\.)*":?|[-\w.+]+)/);
  const kind = (part) => (part.endsWith(":") ? "key" : part.startsWith('"') ? "string" : "other");
  return el("pre", parts.map((part, i) => (i % 2 ? el(`span.json-${kind(part)}`, part) : part)));
}

/** JSON on one line, with the whole of it in a tooltip when it is long. */
export function inline(value) {
  if (value === undefined || value === null) return "";
  const text = typeof value === "string" ? value : JSON.stringify(value);
  return text.length > 160
    ? el("code", { title: shorten(text, 4000) }, shorten(text, 160))
    : el("code", text);
}

/** It leaves no part of a number, which would read as a smaller one, nor half a character. */
const shorten = (text, most) =>
  text.length > most ? `${text.slice(0, most).replace(/-?\d[\d.eE+-]*$|[\ud800-\udbff]$/, "")}…` : text;
