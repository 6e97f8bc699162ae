// Signing in, choosing the page, and refreshing it every second.

import { loadScopes, request, session } from "./api.js";
import "./clicks.js";
import { el, empty, pageOf, show } from "./dom.js";
import { findPage, lookUpPage } from "./find.js";
import { objectPage } from "./object.js";
import { overviewPage } from "./overview.js";
import { History } from "./rates.js";
import { sagaPage } from "./saga.js";
import { shardsPage } from "./shards.js";
import { loadStalled, runningPage, stalledCauses, stalledPage } from "./work.js";

const byId = (id) => document.getElementById(id);
const input = (id) => /** @type {HTMLInputElement} */ (byId(id));

const PAGES = new Map(Object.entries({
  overview: overviewPage,
  shards: shardsPage,
  running: runningPage,
  stalled: stalledPage,
  find: findPage,
  lookup: lookUpPage,
  open: (state, type, key, cursor) =>
    type && key
      ? (state.cluster.sagas.includes(type) ? sagaPage(type, key, state.cluster.sagas) : objectPage(type, key, cursor))
      : empty("This address needs a type and a key. Open one at the top right."),
}));

const state = { cluster: null, page: 0, stalled: null, directory: null, directorySilent: false, history: new History() };

/** The address whose page is being loaded, so that a slow page never piles up requests. */
let loading = null;

/** Pages that ask every shard. */
const SWEEPS = /^#\/(running|stalled)/;
let refreshes = 0;

/** What concerns the whole cluster is refreshed once for each page of nodes that it has. */
const slowdown = () => state.cluster?.pages ?? 1;

async function draw() {
  const address = location.hash;
  if (!state.cluster || loading === address) return;
  loading = address;
  const [name, ...parameters] = address.slice(2).split("/");
  for (const tab of document.querySelectorAll("nav a")) {
    tab.ariaCurrent = tab.getAttribute("data-page") === (name || "overview") ? "page" : null;
  }
  let content;
  try {
    const page = PAGES.get(name || "overview") ?? (() => empty("There is no such page."));
    content = await page(state, ...parameters.map(decodeURIComponent));
  } catch (problem) {
    // While the node is away, the last page stays under the notice that says so.
    content = problem.status === 0 ? null : el("p.banner.bad", problem.message);
  }
  if (loading !== address) return;
  loading = null;
  if (content && session.token()) show(byId("page"), content);
}

async function refreshCluster() {
  try {
    if (!state.cluster) await loadScopes();
    state.cluster = await request("GET", ["admin", "cluster"], { page: String(state.page) });
  } catch (problem) {
    if (problem.status === 401 || problem.status === 403) {
      return signOut("That is not an admin token of this cluster, nor one with the scope inspect.");
    }
    state.history.interrupt();
    byId("offline").textContent = `${problem.message} What you see may be out of date. Any other node serves this console too.`;
    byId("offline").hidden = false;
    return showApp(true);
  }
  const { app, objects, sagas } = state.cluster;
  state.history.add(state.cluster);
  document.title = `${app} · Skald`;
  show(byId("app-name"), app);
  show(byId("find-type"), [...sagas, ...objects].map((type) => el("option", type)));
  const stalled = stalledCauses(state.cluster);
  show(byId("stalled-count"), stalled.total > 0 && stalled.text);
  byId("offline").hidden = true;
  showApp(true);
  if (refreshes++ % slowdown() === 0 || !SWEEPS.test(location.hash)) draw();
}

async function refreshStalled() {
  state.stalled = await loadStalled("", 3).catch(() => null);
}

/** The directory may be down while the rest of the cluster serves. A cluster of one node has none, and gives 409. */
async function refreshDirectory() {
  try {
    state.directory = await request("GET", ["admin", "nodes"]);
    state.directorySilent = false;
  } catch (problem) {
    state.directory = null;
    state.directorySilent = problem.status !== 409;
  }
}

function showApp(signedIn) {
  byId("app").hidden = !signedIn;
  byId("sign-in").hidden = signedIn;
}

/** Reloads, so that no request under way can put data back on the page. */
function signOut(reason) {
  session.end();
  sessionStorage.setItem("skald.reason", reason);
  location.reload();
}

async function repeat(task, millis) {
  for (;;) {
    if (!document.hidden) await task().catch(reportError);
    await new Promise((wake) => setTimeout(wake, millis()));
  }
}

function start() {
  repeat(refreshCluster, () => 1000);
  repeat(refreshStalled, () => 2000 * slowdown());
  repeat(refreshDirectory, () => 1000 + 1000 * slowdown());
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  const token = input("token").value.trim();
  if (!/^[!-~]+$/.test(token)) return show(byId("sign-in-problem"), "A token is one word of ASCII.");
  input("token").value = "";
  session.begin(token);
  start();
};
byId("sign-out").onclick = () => signOut("");
byId("find").onsubmit = (event) => {
  event.preventDefault();
  location.hash = pageOf(input("find-type").value, input("find-key").value);
};
window.onhashchange = () => {
  byId("page").replaceChildren(empty("Loading…"));
  draw();
};

if (session.token()) {
  start();
} else {
  show(byId("sign-in-problem"), sessionStorage.getItem("skald.reason"));
  sessionStorage.removeItem("skald.reason");
  showApp(false);
  byId("token").focus();
}
