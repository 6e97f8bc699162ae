// Finding objects by the start of their key, sagas by status and time, and both through indexes.

import { list } from "./api.js";
import { card, el, empty, inline, link, muted, table } from "./dom.js";
import { duration, instant } from "./format.js";
import { pager, statusBadge } from "./work.js";

const PAGE = 100;
/** A search may have to look at every row, so it stops after this many requests and offers to go on. */
const MOST_REQUESTS = 200;
const STATUSES = ["running", "compensating", "completed", "compensated"];

/** A search is run once, rather than at each refresh. */
let last = {};
window.addEventListener("hashchange", () => (last = {}));

const keyOf = (row) => row.id ?? row.key;
const addressOf = (...parts) => `#/find/${parts.map(encodeURIComponent).join("/")}`;

export async function findPage({ cluster }, type = "", prefix = "", status = "", from = "", to = "", cursor = "") {
  const isSaga = cluster.sagas.includes(type);
  const form = searchForm(cluster, { type, prefix, status, from, to });
  if (!type) {
    const lookUps = cluster.indexes.map((index) => card(titleOf(index), "", lookUpForm(index, [])));
    return el("div.stack", card("Find", "", form, empty("Choose a type.")), lookUps);
  }

  const utc = (time) => time && `${time}Z`;
  const query = isSaga ? { prefix, status, from: utc(from), to: utc(to) } : { prefix, state: "true" };
  const field = isSaga ? "sagas" : "objects";
  last.found ??= list([field, type], field, PAGE, cursor, query, MOST_REQUESTS).catch((problem) => ({ problem }));
  const found = await last.found;
  if (found.problem) return card("Find", "", form, el("p.banner.bad", found.problem.message));
  const nothing = found.next ? "Nothing matches so far." : `Nothing ${cursor ? "more " : ""}matches.`;
  return card("Find", muted("In no useful order. Search again to refresh."), form,
    table(isSaga ? SAGA_COLUMNS : objectColumns(type), found.rows, keyOf, nothing),
    pager(addressOf(type, prefix, status, from, to), cursor, found.next, "First page", "Keep looking"));
}

const titleOf = (index) => `${index.type}: ${index.name}`;
const lookUpAddress = (index, values) => `#/lookup/${[index.type, index.name, ...values].map(encodeURIComponent).join("/")}`;

/** After the index's name come a value for each of its fields, and perhaps a cursor. */
export async function lookUpPage({ cluster }, type, name, ...rest) {
  const index = cluster.indexes.find((each) => each.type === type && each.name === name);
  if (!index) return empty("There is no such index.");
  const values = rest.slice(0, index.fields.length);
  const cursor = rest[index.fields.length] ?? "";
  const isSaga = cluster.sagas.includes(type);
  const query = { value: values, state: "true" };
  last.found ??= list(["indexes", type, name], isSaga ? "sagas" : "objects", PAGE, cursor, query, MOST_REQUESTS).catch((problem) => ({ problem }));
  const found = await last.found;
  const form = lookUpForm(index, values);
  if (found.problem) return card(titleOf(index), "", form, el("p.banner.bad", found.problem.message));
  return card(titleOf(index), muted("Look up again to refresh."), form,
    table(isSaga ? SAGA_COLUMNS : objectColumns(type), found.rows, keyOf, found.next ? "Nothing matches so far." : "Nothing matches."),
    pager(lookUpAddress(index, values), cursor, found.next, "First page", "Next page"));
}

function lookUpForm(index, values) {
  const form = el("form.search",
    index.fields.map((field, i) =>
      el("label.field", muted(field), el("input", { name: "value", required: true, defaultValue: values[i] ?? "" }))),
    el("button.primary", "Look up"));
  form.dataset.index = titleOf(index); // So that `show` keeps no other form, with its action, in this one's place.
  form.onsubmit = (event) => {
    event.preventDefault();
    last = {};
    location.hash = lookUpAddress(index, new FormData(form).getAll("value"));
  };
  return form;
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
