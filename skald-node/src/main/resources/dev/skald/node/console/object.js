// An object's state and journal.

import { list, may, request } from "./api.js";
import { badge, card, el, inline, json, link, muted, nameOf, pageOf, table } from "./dom.js";
import { count, duration, instant } from "./format.js";
import { pager, stalledCalls } from "./work.js";

const TONES = { applied: "good", undone: "warn", refused: "bad", failed: "bad" };

export const outcomeBadge = (outcome) => outcome && badge(TONES[outcome] ?? "plain", outcome);

/** A link if `name` is an object's or a saga's, and otherwise plain text such as "client". */
export const party = (name = "") => (/^[\w-]+\/./s.test(name) ? link(...name.split(/\/(.*)/s)) : name);

export async function loadJournal(kind, type, key, limit, cursor = "") {
  if (!may("journal", type)) return { rows: [], next: "", withheld: `This token lacks the scope journal:${type}.` };
  return { ...(await list([kind, type, key, "journal"], "entries", limit, cursor)), withheld: null };
}

const repeats = ({ everyMillis, cron, zone }) =>
  everyMillis ? `every ${duration(everyMillis)}` : cron ? `${cron} in ${zone}` : "no";

export async function objectPage(type, key, cursor) {
  const [{ state, written = true }, schedules, journal, calls] = await Promise.all([
    request("GET", ["objects", type, key]),
    list(["objects", type, key, "schedules"], "schedules", 100),
    loadJournal("objects", type, key, 25, cursor),
    stalledCalls(type, key),
  ]);
  return [
    el("h1", nameOf(type, key)),
    !written && el("p.banner.warn", el("strong", "Never written, or deleted. "),
      "No object has the key ", el("code.exact", JSON.stringify(key)),
      key === key.trim() ? "." : ", which starts or ends with a space.", " Below is the type's initial state."),
    calls,
    card(written ? "State" : "Initial state", "", json(state)),
    schedules.rows.length > 0 && card("Schedules", schedules.next && muted("Only the first 100"), table([
      ["Name", (schedule) => schedule.name, "text"],
      ["Due (UTC)", (schedule) => instant(schedule.dueAt)],
      ["Repeats", repeats],
      ["Message", (schedule) => schedule.message],
      ["Body", (schedule) => inline(schedule.body), "text"],
      ["Failures", (schedule) => schedule.failures, "number"],
    ], schedules.rows.toSorted((a, b) => a.dueAt - b.dueAt), (schedule) => schedule.name)),
    card("Journal", muted("Newest first"), table([
      ["#", (entry) => count(entry.number), "number"],
      ["Time (UTC)", (entry) => instant(entry.time)],
      ["Sender", (entry) => party(entry.sender), "text"],
      ["Message", (entry) => el("span", { title: entry.key ? `Idempotency key ${entry.key}` : "" }, entry.message)],
      ["Body", (entry) => inline(entry.body), "text"],
      ["Outcome", (entry) => outcomeBadge(entry.outcome)],
      ["Result", (entry) => entry.reason || inline(entry.result), "text"],
    ], journal.rows, (entry) => `${entry.number} ${entry.time}`, journal.withheld ?? "This object has no journal entries."),
    pager(pageOf(type, key), cursor, journal.next, "Newest", "Older")),
  ];
}
