// Running sagas and stalled work, and what an operator can do about them.

import { list, request } from "./api.js";
import { badge, button, card, el, empty, link, muted, table } from "./dom.js";
import { age, count } from "./format.js";

const PAGE = 100;
const TONES = { running: "second", compensating: "warn", completed: "good", compensated: "plain" };

export const statusBadge = (status) => badge(TONES[status], status);

export const loadStalled = (cursor) => list(["admin", "stalled"], "stalled", PAGE, cursor);

export function stalledCount(stalled) {
  if (!stalled) return "–";
  return `${stalled.rows.length}${stalled.next || stalled.unavailable.size ? "+" : ""}`;
}

export const retryButton = (type, key) =>
  button("Retry", `${type}/${key}`, async () => {
    await request("POST", ["admin", "retry", type, key]);
    return `Trying ${type}/${key} again.`;
  });

export const cancelButton = (type, id) =>
  button("Cancel", `${type}/${id}`, async () => {
    if (!confirm(`Cancel ${type}/${id}? Every step that it has applied will be undone.`)) return "";
    const { status } = await request("POST", ["sagas", type, id, "cancel"]);
    return `${type}/${id} is ${status}.`;
  }, "danger");

const incomplete = ({ unavailable }) =>
  unavailable.size > 0 &&
  el("p.banner.warn", `This list is incomplete: ${unavailable.size} of the shards did not answer.`);

/** Links between pages. The cursor is in the address, so the browser's Back goes to the one before. */
export const pager = (base, cursor, next, first, more) =>
  (cursor || next) &&
  el("div.row.more",
    cursor && el("a", { href: base }, `← ${first}`),
    next && el("a.end", { href: `${base}/${encodeURIComponent(next)}` }, `${more} →`));

export function stalledTable(stalled, cluster, limit = PAGE) {
  if (!stalled) return empty("Asking the shards…");
  const actions = ({ type, key }) =>
    el("div.row", el("span.end"), retryButton(type, key), cluster.sagas.includes(type) && cancelButton(type, key));
  return [
    incomplete(stalled),
    table([
      ["Owner", (row) => link(row.type, row.key), "text"],
      ["Work", (row) => row.what, "text"],
      ["Reason", (row) => row.reason, "text"],
      ["For", (row) => age(row.since), "number"],
      ["Failures", (row) => count(row.failures), "number"],
      ["", actions],
    ], stalled.rows.slice(0, limit), stalled.unavailable.size ? "" : "Nothing is stalled."),
  ];
}

export async function stalledPage({ cluster }, cursor) {
  const stalled = await loadStalled(cursor);
  return card("Stalled work", muted("Nothing here is ever skipped. Retry tries it again now."),
    stalledTable(stalled, cluster), pager("#/stalled", cursor, stalled.next, "First page", "More"));
}

export async function runningPage(state, cursor) {
  const running = await list(["admin", "running"], "sagas", PAGE, cursor);
  return card("Running sagas", muted("In shard order"), incomplete(running), table([
    ["Saga", (saga) => link(saga.type, saga.id), "text"],
    ["Status", (saga) => statusBadge(saga.status)],
    ["Step", (saga) => saga.step],
    ["Stalled by", (saga) => saga.stalled, "text"],
    ["Age", (saga) => age(saga.startedAt), "number"],
    ["", (saga) => el("div.row", el("span.end"), saga.status === "running" && cancelButton(saga.type, saga.id))],
  ], running.rows, running.unavailable.size ? "" : "No saga is running."),
  pager("#/running", cursor, running.next, "First page", "More"));
}
