// Finding objects by the start of their key, and sagas by status and time.

import { list } from "./api.js";
import { card, el, empty, inline, link, muted, table } from "./dom.js";
import { duration, instant } from "./format.js";
import { incomplete, pager, statusBadge } from "./work.js";

const PAGE = 100;
/** A search may have to look at every row, so it stops after this many requests and offers to go on. */
const MOST_REQUESTS = 200;
const STATUSES = ["running", "compensating", "completed", "compensated"];

/** A search is run once, rather than at each refresh. */
let last = {};
window.addEventListener("hashchange", () => (last = {}));

const addressOf = (...parts) => `#/find/${parts.map(encodeURIComponent).join("/")}`;

export async function findPage({ cluster }, type = "", prefix = "", status = "", from = "", to = "", cursor = "") {
  const isSaga = cluster.sagas.includes(type);
  const form = searchForm(cluster, { type, prefix, status, from, to });
  if (!type) return card("Find", "", form, empty("Choose a type."));

  const utc = (time) => time && `${time}Z`;
  const query = isSaga ? { prefix, status, from: utc(from), to: utc(to) } : { prefix, state: "true" };
  const field = isSaga ? "sagas" : "objects";
  last.found ??= list([field, type], field, PAGE, cursor, query, MOST_REQUESTS).catch((problem) => ({ problem }));
  const found = await last.found;
  if (found.problem) return card("Find", "", form, el("p.banner.bad", found.problem.message));
  const nothing = found.next ? "Nothing matches so far." : found.unavailable.size ? "" : `Nothing ${cursor ? "more " : ""}matches.`;
  return card("Find", muted("In no useful order. Search again to refresh."), form, incomplete(found),
    table(isSaga ? SAGA_COLUMNS : objectColumns(type), found.rows, nothing),
    pager(addressOf(type, prefix, status, from, to), cursor, found.next, "First page", "Keep looking"));
}

const SAGA_COLUMNS = [
  ["Saga", (saga) => link(saga.type, saga.id), "text"],
  ["Status", (saga) => statusBadge(saga.status)],
  ["Started (UTC)", (saga) => saga.startedAt && instant(saga.startedAt)],
  ["Took", (saga) => duration(saga.endedAt - saga.startedAt), "number"],
  ["Step", (saga) => saga.step],
  ["Reason", (saga) => saga.reason ?? saga.stalled, "text"],
];

const objectColumns = (type) => [
  ["Object", (object) => link(type, object.key), "text"],
  ["State", (object) => object.error ?? inline(object.state), "text"],
];

function searchForm({ sagas, objects }, now) {
  const field = (label, control, kind = "") => el(`label.field.${kind}`, muted(label), control);
  const input = (name, type = "text") => el("input", { name, type, defaultValue: now[name] });
  const select = (name, options) =>
    el("select", { name }, options.map(([value, label, className = ""]) =>
      el("option", { value, className, defaultSelected: value === now[name] }, label)));
  const types = [...sagas.map((name) => [name, name, "saga"]), ...objects.map((name) => [name, name])];
  const form = el("form.search",
    field("Type", select("type", types)),
    field("Key starts with", input("prefix")),
    field("Status", select("status", [["", "any"], ...STATUSES.map((name) => [name, name])]), "for-sagas"),
    field("Started from (UTC)", input("from", "datetime-local"), "for-sagas"),
    field("Started before (UTC)", input("to", "datetime-local"), "for-sagas"),
    el("button.primary", "Search"));
  form.onsubmit = (event) => {
    event.preventDefault();
    last = {};
    location.hash = addressOf(...["type", "prefix", "status", "from", "to"].map((name) => form.elements[name].value));
  };
  return form;
}
