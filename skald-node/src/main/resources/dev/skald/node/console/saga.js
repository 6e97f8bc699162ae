// A saga's status, and its timeline of steps and undos.

import { request } from "./api.js";
import { badge, card, el, empty, inline, json, meter, muted, nameOf } from "./dom.js";
import { count, duration, instant } from "./format.js";
import { loadJournal, party } from "./object.js";
import { cancelButton, dismissButton, retryButton, stalledCalls, statusBadge } from "./work.js";

const MOST_ENTRIES = 3000;
const MOST_CHILDREN_ASKED = 16;
/** A longer timeline ends off the screen, so what its saga waits for is also said at the top. */
const SCREENFUL = 12;

/** Each outcome's tone and mark, and the heading of those that concern the saga as a whole. */
const LOOKS = {
  started: ["second", "•", "Started"],
  applied: ["good", "✓"],
  refused: ["bad", "✕"],
  failed: ["bad", "!"],
  undone: ["warn", "↺"],
  dropped: ["plain", "–"],
  resolved: ["second", "✎"],
  decided: ["second", "•", "Decided to complete"],
  compensating: ["warn", "•", "Decided to undo"],
  completed: ["good", "✓", "Completed"],
  compensated: ["plain", "✓", "Everything is undone"],
};

export async function sagaPage(type, id, sagaTypes) {
  const [saga, journal, calls] = await Promise.all([
    request("GET", ["sagas", type, id]),
    loadJournal("sagas", type, id, MOST_ENTRIES),
    stalledCalls(type, id),
  ]);
  const entries = journal.rows.toReversed();
  const start = entries.find((entry) => entry.outcome === "started" && !entry.key);
  const now = waiting(saga);
  const isSaga = (name = "") => sagaTypes.some((each) => name.startsWith(`${each}/`));
  // Only its journal tells an ended child's parent.
  const parent = saga.parent ?? (isSaga(start?.sender) && start.sender);
  const children = saga.childrenLeft ? await stalledAmong(entries.filter((entry) => entry.key && isSaga(entry.sender))) : [];
  return [
    el("div.row.wrap",
      el("h1", nameOf(type, id)),
      statusBadge(saga.status),
      el("div.row.end",
        dismissButton({ type, key: id, refused: saga.heldBy }),
        saga.stalled && retryButton(type, id),
        cancelButton(type, id, saga))),
    parent && el("p", "A step of ", party(parent), ", with which it completes or is undone."),
    saga.reason && el("p.banner.warn",
      el("strong", `${saga.status === "compensated" ? "Undone" : "Being undone"}${saga.step ? ` at the step ${saga.step}` : ""}: `),
      saga.reason),
    saga.stalled && el("p.banner.warn", el("strong", "Stalled: "), saga.stalled),
    children.map(({ name, stalled }) => el("p.banner.warn", el("strong", "A child is stalled: "), party(name), `: ${stalled}`)),
    now && entries.length > SCREENFUL && el("p", el("strong", now)),
    calls,
    el("div.columns.wide-first.top",
      card("Timeline", start && muted(`Started ${instant(start.time)} UTC`),
        journal.next && muted(`Only the last ${count(MOST_ENTRIES)} entries are shown.`),
        entries.length === 0
          ? empty(journal.withheld ?? "Its journal has expired.")
          : el("ol.timeline", entries.map(event), now && item("now", "plain", "…", el("strong", now)))),
      el("div.stack",
        start && card("Input", "", json(start.body)),
        saga.result != null && card("Result", "", json(saga.result)))),
  ];
}

/** Asks after the children in these entries, beginning with those that have been silent longest. */
async function stalledAmong(entries) {
  const last = new Map(entries.map(({ sender, outcome }) => [sender, outcome]));
  const names = ["started", "refused", "applied"].flatMap((outcome) => [...last.keys()].filter((name) => last.get(name) === outcome));
  const children = await Promise.all(names.slice(0, MOST_CHILDREN_ASKED).map(async (name) => {
    const child = await request("GET", ["sagas", ...name.split(/\/(.*)/s, 2)]).catch(() => null);
    return { name, stalled: child?.stalled };
  }));
  return children.filter(({ stalled }) => stalled);
}

const item = (time, tone, mark, content, bar) =>
  el("li", el("time", time), el(`span.mark.${tone}`, mark), el("div", content), bar);

/** One entry, with a bar for the part of the saga's time that passed since the entry before. */
function event(entry, i, entries) {
  const since = entries[0].time;
  const share = ({ time }) => (time - since) / Math.max(1, entries.at(-1).time - since);
  const [tone, mark, ownHeading] = LOOKS[entry.outcome] ?? ["plain", "•"];
  const heading = !entry.key && ownHeading; // A child's start has the key of its step.
  const bar = i > 0 && meter(share(entry), share(entries[i - 1]), tone);
  const time = `+${duration(entry.time - since)}`;
  if (entry.outcome === "resolved") {
    return item(time, tone, mark, el("div.operator",
      el("div.row.wrap", el("strong", entry.message), badge(tone, "recorded by an operator")),
      el("p.reason", entry.reason),
      el("p.reason", muted("Key "), el("code", entry.key))), bar);
  }
  const title = heading
    ? el("strong", heading)
    : [el("strong", entry.message), party(entry.sender), badge(tone, entry.outcome)];
  return item(time, tone, mark, [
    el("div.row.wrap", title),
    entry.reason && el("p.reason", entry.reason),
    !heading && el("p", inline(entry.body), entry.result != null && [" → ", inline(entry.result)]),
  ], bar);
}

function waiting({ status, step, parent, childrenLeft, nextRoundAt, heldBy }) {
  if (status !== "running" && status !== "compensating") return null;
  if (heldBy) return "Waiting for an operator";
  if (nextRoundAt) return `The next round is due at ${instant(nextRoundAt)} UTC`;
  const what = status === "running" ? `Waiting for ${step ?? (parent ? "its parent" : "a step")}` : "Waiting for undos";
  return childrenLeft ? `${what} (children left: ${count(childrenLeft)})` : what;
}
