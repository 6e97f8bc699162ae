// An object's state and journal.

import { list, request } from "./api.js";
import { badge, card, el, inline, json, link, muted, pageOf, table } from "./dom.js";
import { count, instant } from "./format.js";
import { pager } from "./work.js";

const TONES = { applied: "good", undone: "warn", refused: "bad", failed: "bad" };

export const outcomeBadge = (outcome) => outcome && badge(TONES[outcome] ?? "plain", outcome);

/** A link if `name` is an object's or a saga's, and otherwise plain text such as "client". */
export const party = (name = "") => (/^[\w-]+\/./s.test(name) ? link(...name.split(/\/(.*)/s)) : name);

export async function objectPage(type, key, cursor) {
  const [{ state }, journal] = await Promise.all([
    request("GET", ["objects", type, key]),
    list(["objects", type, key, "journal"], "entries", 25, cursor),
  ]);
  return [
    el("h1", `${type}/${key}`),
    card("State", "", json(state)),
    card("Journal", muted("Newest first"), table([
      ["#", (entry) => count(entry.number), "number"],
      ["Time (UTC)", (entry) => instant(entry.time)],
      ["Sender", (entry) => party(entry.sender), "text"],
      ["Message", (entry) => el("span", { title: entry.key ? `Idempotency key ${entry.key}` : "" }, entry.message)],
      ["Body", (entry) => inline(entry.body), "text"],
      ["Outcome", (entry) => outcomeBadge(entry.outcome)],
      ["Result", (entry) => entry.reason || inline(entry.result), "text"],
    ], journal.rows, "This object has no journal entries."),
    pager(pageOf(type, key), cursor, journal.next, "Newest", "Older")),
  ];
}
