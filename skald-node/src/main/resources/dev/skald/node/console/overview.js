// The first page: is the cluster well, how busy is it, and does anything need an operator?

import { chart } from "./chart.js";
import { card, el, legend, link, meter, muted, table } from "./dom.js";
import { compact, count, duration, instant } from "./format.js";
import { sum } from "./rates.js";
import { nodesCard, rebalancingNotices, totalsOf } from "./shards.js";
import { refusalsCard, sagasCard, servicesCard } from "./tallies.js";
import { pausedNotices, stalledCauses, stalledTable } from "./work.js";

const tile = (label, value, note, tone = "") =>
  el("div.card.tile", muted(label), el(`strong.${tone}`, value), muted(note));

export function overviewPage(state) {
  const { cluster, history, stalled } = state;
  const counted = stalledCauses(cluster);
  const { nodes, healthy, steady, shards, leaderless, led } = totalsOf(cluster);
  const health = leaderless.length ? "bad" : steady ? "good" : "warn";
  const now = history.samples.at(-1);
  const graph = (title, format, ...series) =>
    card(title, series.map(([, tone, name]) => legend(tone, name)), chart(title, history.samples, series, format));
  return [
    cluster.pages > 1 && !cluster.summary &&
      el("p.banner.bad", "The directory has no summary of the cluster now, so these figures cover only the nodes below."),
    recoveryNotice(led),
    pausedNotices(cluster),
    rebalancingNotices(state),
    el("div.tiles",
      tile("Healthy nodes", `${healthy} of ${nodes}`, `${shards - leaderless.length} of ${shards} shards led`, health),
      tile("Sagas ended/s", count(now.completed + now.compensated), `${count(now.compensated)} of them undone`),
      tile("Saga time, mean", duration(now.sagaMean), `99% within ${duration(now.sagaP99)}`),
      tile("Turns/s", count(now.turns), `from ${count(now.requests)} requests/s`),
      tile("Request latency, p99", duration(now.p99), `median ${duration(now.p50)}`),
      tile("Outside calls", count(sum(led, (shard) => shard.gauges.callsInFlight)), "in flight now"),
      tile("Stalled", counted.text, "failing, or awaiting you", counted.total ? "warn" : ""),
      archiveTile(cluster)),
    el("div.columns.three",
      graph("Sagas a second", compact, ["completed", "accent", "completed"], ["compensated", "warn", "undone"],
        ["refused", "bad", "refused"]),
      graph("Throughput a second", compact, ["turns", "accent", "turns"], ["requests", "second", "requests"]),
      graph("Request latency", duration, ["p50", "accent", "median"], ["p99", "second", "p99"])),
    el("div.columns.tallies", sagasCard(history.samples), servicesCard(history.samples), refusalsCard(history.samples)),
    el("div.columns.wide-first",
      el("div.stack",
        nodesCard(state),
        card("Stalled work", counted.total > 3 && el("a", { href: "#/stalled" }, "See all"),
          stalledTable(cluster, stalled, "", 3))),
      hotCard(led)),
  ];
}

/** Every node tells of all shards, but may not have heard the latest. The lag is by the median clock, since any one may be wrong. */
function archiveTile({ nodes }) {
  const [best] = nodes.filter((node) => "restorable" in node).sort((a, b) => b.restorable - a.restorable);
  if (!best) return false;
  if (!best.restorable) return tile("Restorable up to", "–", "not known yet", "warn");
  const clocks = nodes.filter((node) => node.stats).map((node) => node.stats.time).sort((a, b) => a - b);
  const lag = Math.max(0, clocks[Math.floor(clocks.length / 2)] - best.restorable);
  const second = Math.ceil(best.restorable / 1000) * 1000; // A restore to it takes a backup from just before.
  return tile("Restorable up to", instant(second).slice(11, 19), `UTC, ${duration(lag)} ago`, lag > 60_000 ? "warn" : "");
}

function recoveryNotice(led) {
  const recovering = led.map((shard) => shard.gauges).filter((gauges) => gauges.recovering);
  if (recovering.length === 0) {
    return led.some((shard) => shard.gauges.workInDoubt) &&
      el("p.banner.warn", el("strong", "Earlier work stays in doubt. "),
        "Its calls and sagas may wait among the stalled work. Once you have reconciled, run ",
        el("code", "skald end-recovery --all"), ".");
  }
  const deadline = Math.min(...recovering.map((gauges) => gauges.recoveryDeadlineMillis || Infinity));
  return el("p.banner.warn", el("strong", "Recovering from a restore. "),
    recovering.some((gauges) => gauges.callsHeld) &&
      el("span", "No outside call is made until ", el("code", "skald release-calls"), ". "),
    recovering.some((gauges) => gauges.workHeld)
      ? el("span", "Every call, and every saga that has made one, waits among the stalled work, unless you accept the risk of ",
        el("code", "skald release-calls --same-course"), ". ")
      : recovering.some((gauges) => gauges.recoveryNamesLost)
        ? "Every call whose key is not in the backup waits among the stalled work. "
        : deadline < Infinity && `From ${instant(deadline)} UTC a service may have forgotten its keys, and its calls wait. `,
    "Once no client can repeat a lost request, run ", el("code", "skald end-recovery"), ".");
}

function hotCard(led) {
  const hot = led.flatMap((shard) => Object.entries(shard.hot)).sort(([, a], [, b]) => b - a).slice(0, 9);
  const linkTo = (name) => link(...name.split(/\/(.*)/s));
  return card("Hot objects", muted("estimated, last second"), table([
    ["Object", ([name]) => linkTo(name), "text"],
    ["", ([, turns]) => meter(turns / hot[0][1])],
    ["Turns", ([, turns]) => count(turns), "number"],
  ], hot, ([name]) => name, "No object is busy."));
}
