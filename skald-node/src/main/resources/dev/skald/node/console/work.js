// Running sagas and stalled work, and what an operator can do about them.

import { list, may, newIdempotencyKey, request } from "./api.js";
import { badge, button, card, el, empty, inline, link, muted, nameOf, table } from "./dom.js";
import { age, count } from "./format.js";
import { sum } from "./rates.js";
import { resolveButton } from "./resolve.js";
import { totalsOf } from "./shards.js";

const PAGE = 100;
/** These lists matter most while a shard is down, so they show the rest and say what is missing. */
const PARTIAL = { partial: "true" };
const TONES = { running: "second", compensating: "warn", completed: "good", compensated: "plain" };

export const statusBadge = (status) => badge(TONES[status], status);

export const loadStalled = (cursor, limit = PAGE) => list(["admin", "stalled"], "stalled", limit, cursor, PARTIAL);

const causeOf = (work) => JSON.stringify([work.type, work.kind, work.service, work.reason]);

/** The leaders' counts of stalled work, added up by cause, with the commonest first. */
export function stalledCauses(cluster) {
  const { led, leaderless } = totalsOf(cluster);
  const counted = led.flatMap((shard) => shard.work.stalled);
  const causes = [...Map.groupBy(counted, causeOf)]
    .map(([, same]) => ({
      ...same[0],
      count: sum(same, (each) => each.count),
      since: Math.min(...same.map((each) => each.since)),
    }))
    .sort((a, b) => b.count - a.count);
  const total = sum(causes, (cause) => cause.count);
  // The work of a shard with no leader can't be counted.
  return { causes, total, text: `${count(total)}${leaderless.length || (cluster.pages && !cluster.summary) ? "+" : ""}` };
}

function describeRetry(owner, { retried, notSent = [], moreNotSent = 0 }) {
  if (notSent.length === 0) return retried ? `Trying ${owner} again.` : `${owner} has no stalled work now.`;
  const [{ call, reason }] = notSent;
  const more = notSent.length - 1 + moreNotSent;
  return `${owner}: ${call} is not sent again, because ${reason}.`
    + (more ? ` Nor are ${count(more)} more.` : "")
    + (retried ? " Its other work is being tried again." : "");
}

export const retryButton = (type, key) =>
  may("admin") && button("Retry", `${type}/${key}`, async () => {
    const answer = await request("POST", ["admin", "retry", type, key], {}, undefined, newIdempotencyKey());
    return describeRetry(nameOf(type, key), answer);
  });

/** Only for a saga that has not yet decided, either way. */
export const cancelButton = (type, id, { status, decided, parent }) =>
  status === "running" && !decided && !parent && may("cancel", type) && button("Cancel", `${type}/${id}`, async () => {
    if (!confirm(`Cancel ${nameOf(type, id)}? Every step that it has applied will be undone.`)) return "";
    const now = await request("POST", ["sagas", type, id, "cancel"]);
    return `${nameOf(type, id)} is ${now.status}.`;
  }, "danger");

/** What dismissing an entry does, as the question to ask first and the news to give afterwards. */
function dismissal(owner, id) {
  if (id === "reconcile-decision") {
    return [
      `Let ${owner} complete? It can then no longer be cancelled. Go on only if its calls are still in effect at their services.`,
      `${owner} goes on to complete.`,
    ];
  }
  if (id.startsWith("reconcile-step-")) {
    return [
      `Let ${owner} go on? Do so only once you have reversed any later try of that step which is in effect.`,
      `${owner} goes on.`,
    ];
  }
  if (id === "reconcile-loss-saga") {
    return [
      `Let a repeat of ${owner} begin? It will apply its steps again, so first reverse those that stand.`,
      `A repeat of ${owner} may begin.`,
    ];
  }
  if (id.startsWith("reconcile")) {
    return [
      `Remove this notice about ${owner} for good? That puts nothing right, so first do what it asks.`,
      "The notice is removed.",
    ];
  }
  return [`Discard this message to ${owner}? It will never be delivered.`, "The message is discarded."];
}

export const dismissButton = ({ type, key, refused }) =>
  refused && may("admin") && button("Dismiss", `${type}/${key}/${refused}`, async () => {
    const [question, news] = dismissal(nameOf(type, key), refused);
    if (!confirm(question)) return "";
    const { dismissed } = await request("POST", ["admin", "dismiss", type, key, refused]);
    return dismissed ? news : "That entry is no longer kept. A retry or another operator may have dealt with it.";
  }, "danger");

/** One saga's or object's stalled calls, with their keys, for a token that may see them. */
export async function stalledCalls(type, key) {
  if (!may("inspect")) return null;
  const { rows, next } = await list(["admin", "calls", type, key], "stalled", PAGE);
  return rows.length > 0 && card("Stalled calls", next && muted(`Only the first ${PAGE}`), table([
    ...(rows.some((row) => row.step) ? [["Step", (row) => row.step]] : []),
    ["Idempotency key", (row) => el("code", row.call), "text"],
    ["Why", (row) => row.reason, "text"],
    ["For", (row) => age(row.since), "number"],
    ["", (row) => el("div.row", el("span.end"), may("admin") && resolveButton(row))],
  ], rows, (row) => row.call));
}

const incomplete = ({ unavailable }) =>
  unavailable.size > 0 &&
  el("p.banner.warn", `This list is incomplete: ${unavailable.size} of the shards did not answer.`);

/** Links between pages. The cursor is in the address, so the browser's Back goes to the one before. */
export const pager = (base, cursor, next, first, more) =>
  (cursor || next) &&
  el("div.row.more",
    cursor && el("a", { href: base }, `← ${first}`),
    next && el("a.end", { href: `${base}/${encodeURIComponent(next)}` }, `${more} →`));

/** A paused handler may leave no stalled work behind, since its sagas are simply undone. */
export function pausedNotices(cluster) {
  const restrained = totalsOf(cluster).led.flatMap((shard) => Object.entries(shard.restrained));
  const paused = new Set(restrained.filter(([, how]) => how === "paused").map(([code]) => code));
  return paused.size > 0 && el("div.stack", [...paused].sort().map((code) =>
    el("p.banner.warn", el("strong", `${code} is paused. `), "Nothing that needs it can run until ",
      el("code", `skald resume ${code.replace("/", " ")}`), ".")));
}

export function stalledTable(cluster, stalled, cursor, limit = PAGE) {
  if (!stalled) return empty("Asking the shards…");
  // A list that is full has not asked the later shards.
  const { leaderless } = totalsOf(cluster);
  const unavailable = new Set([...stalled.unavailable, ...leaderless]);
  // The buttons that come and go are on the left, where they move no other.
  const actions = (row) =>
    el("div.row", el("span.end"),
      cancelButton(row.type, row.key, row),
      dismissButton(row),
      row.call && may("admin") && resolveButton(row),
      retryButton(row.type, row.key));
  return [
    table([
      ["Owner", (row) => [link(row.type, row.key), row.status && el("div.muted", row.status)], "text"],
      ["Work", (row) => [row.step && el("strong", `Step ${row.step}`), el("div", row.reason), el("div.muted", row.what), inline(row.body)], "text"],
      ["For", (row) => age(row.since), "number"],
      ["Failures", (row) => count(row.failures), "number"],
      ["", actions],
    ], stalled.rows.slice(0, limit), (row) => JSON.stringify([row.type, row.key, row.what]),
    unavailable.size ? "" : `Nothing ${cursor ? "more " : ""}is stalled.`),
    incomplete({ unavailable }),
  ];
}

export async function stalledPage({ cluster }, cursor) {
  const stalled = await loadStalled(cursor);
  const { causes, text } = stalledCauses(cluster);
  const describe = ({ type, kind, service, reason }) =>
    [el("div", reason || "Other causes"), el("div.muted", `${type}, ${service ? `calls to ${service}` : kind}`)];
  return [pausedNotices(cluster), el("div.columns.wide-first.top",
    card("Stalled work", muted("Nothing here is ever skipped. Retry tries it again now."),
      stalledTable(cluster, stalled, cursor), pager("#/stalled", cursor, stalled.next, "First page", "More")),
    card("By cause", muted(`${text} in all`), table([
      ["Cause", describe, "text"],
      ["Oldest", (cause) => age(cause.since), "number"],
      ["Count", (cause) => count(cause.count), "number"],
    ], causes, causeOf, "None has been counted.")))];
}

export async function runningPage(state, cursor) {
  const running = await list(["admin", "running"], "sagas", PAGE, cursor, PARTIAL);
  return card("Running sagas", muted("In shard order"), table([
    ["Saga", (saga) => link(saga.type, saga.id), "text"],
    ["Status", (saga) => statusBadge(saga.status)],
    ["Step", (saga) => saga.step],
    ["Stalled by", (saga) => saga.stalled, "text"],
    ["Age", (saga) => age(saga.startedAt), "number"],
    ["", (saga) => el("div.row", el("span.end"), cancelButton(saga.type, saga.id, saga))],
  ], running.rows, (saga) => `${saga.type}/${saga.id}`, running.unavailable.size ? "" : `No ${cursor ? "other " : ""}saga is running.`),
  incomplete(running), pager("#/running", cursor, running.next, "First page", "More"));
}
