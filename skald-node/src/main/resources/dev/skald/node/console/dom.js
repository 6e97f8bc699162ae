// Builds the page from nodes. A string always becomes a text node, so no data is read as markup.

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
 */
export function show(parent, ...children) {
  const wanted = el("div", children).childNodes;
  merge(parent, [...wanted]);
}

function merge(parent, wanted) {
  if (parent.tagName === "TBODY" && parent.firstChild?.dataset.key && parent.matches(":hover")) {
    return mergeInPlace(parent, wanted);
  }
  wanted.forEach((fresh, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(fresh);
    else if (!old.cloneNode().isEqualNode(fresh.cloneNode())) old.replaceWith(fresh);
    else {
      if (fresh.onclick) old.onclick = fresh.onclick;
      merge(old, [...fresh.childNodes]);
    }
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

/** Under the pointer no row moves: one that has gone is greyed out, and new ones go at the end. */
function mergeInPlace(body, wanted) {
  const fresh = new Map(wanted.map((row) => [row.dataset.key, row]));
  for (const old of body.children) {
    const row = fresh.get(old.dataset.key);
    fresh.delete(old.dataset.key);
    old.inert = !row;
    if (row) mergeCells(old, row);
  }
  body.append(...[...fresh.values()].slice(0, Math.max(0, 2 * wanted.length - body.children.length)));
}

/** Text that wraps sets a row's height, so it keeps both its words and its width. */
function mergeCells(old, fresh) {
  [...old.cells].forEach((cell, i) => {
    if (!cell.classList.contains("text")) return merge(cell, [...fresh.cells[i].childNodes]);
    cell.style.minWidth = cell.style.maxWidth ||= `${cell.getBoundingClientRect().width}px`;
  });
}

export const badge = (tone, text) => el(`span.badge.${tone}`, text);
export const legend = (tone, text) => el(`span.legend.${tone}`, text);
export const muted = (...text) => el("span.muted", text);
export const empty = (text) => el("p.empty", text);

export const card = (title, aside, ...body) =>
  el("section.card", el("div.row.wrap", el("h2", title), el("div.row.end", aside)), body);

/**
 * `columns` are [heading, function from a row to its cell, optional class]. Rows that come and go
 * need `keyOf`, which names a row, so that they stay still under the pointer.
 */
export function table(columns, rows, whenEmpty, keyOf) {
  if (rows.length === 0) return empty(whenEmpty);
  const head = columns.map(([heading, , kind = ""]) => el(`th.${kind}`, heading));
  const body = rows.map((row) => {
    const line = el("tr", columns.map(([, cell, kind = ""]) => el(`td.${kind}`, [cell(row)])));
    if (keyOf) line.dataset.key = keyOf(row);
    return line;
  });
  return el("div.scroll", el("table", el("thead", el("tr", head)), el("tbody", body)));
}

/** A bar that covers the fractions `from` to `to` of its track. */
export function meter(to, from = 0, tone = "") {
  const bar = el("div");
  bar.style.left = `min(${Math.round(from * 100)}%, 100% - 4px)`;
  bar.style.width = `${Math.round((to - from) * 100)}%`;
  return el(`div.meter.${tone}`, bar);
}

const aimOf = (node) => (node ? `${node.textContent} ${node.dataset.subject}` : null);

/** The button that the operator last moved the pointer to, null for none, or undefined if not known. */
let aimedAt;
addEventListener("pointermove", ({ target }) => (aimedAt = aimOf(/** @type {Element} */ (target).closest?.("button"))));
addEventListener("pointerdown", ({ pointerType }) => pointerType === "mouse" || (aimedAt = undefined));
addEventListener("wheel", () => (aimedAt = undefined), { passive: true });

/**
 * A button that runs `action` and reports its outcome. `subject` names what the action
 * is aimed at, so that `show` never keeps one row's button for another row.
 */
export function button(label, subject, action, kind = "") {
  const fresh = el(`button.${kind}`, label);
  fresh.dataset.subject = subject;
  fresh.onclick = async (click) => {
    const node = click.currentTarget;
    if (click.detail > 0 && aimedAt !== undefined && aimedAt !== aimOf(node)) {
      aimedAt = undefined;
      return toast("The page moved under the pointer, so nothing was done. Check the row, and click again.");
    }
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

let toastTimer;

export function toast(text) {
  const node = document.getElementById("toast");
  node.textContent = text;
  node.hidden = false;
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => (node.hidden = true), Math.max(6000, 80 * text.length));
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
