// Turns the nodes' running totals into rates and percentiles, by comparing successive views.

import { WINDOW_MILLIS } from "./chart.js";
import { timingOf } from "./tallies.js";

export const sum = (items, valueOf) => items.reduce((total, item) => total + (valueOf(item) ?? 0), 0);

export const leads = (node, shard) => shard.leader === node.node;

export class History {
  /** The cluster's rates and percentiles over the last minute, oldest first. */
  samples = [];
  /** Each node's latest rates, by name. */
  nodes = new Map();
  #before = new Map();

  add(cluster) {
    const live = cluster.nodes.filter((node) => node.reachable);
    this.nodes = new Map(live.flatMap((node) => {
      const before = this.#before.get(node.name);
      return before && sameRun(before, node) ? [[node.name, change(before, node)]] : [];
    }));
    this.#before = new Map(live.map((node) => [node.name, node]));

    const { pages, summary } = cluster;
    const changes = pages ? (summary ? [summary.rates] : []) : [...this.nodes.values()];
    const time = performance.now();
    this.samples = this.samples.filter((sample) => time - sample.time < WINDOW_MILLIS);
    this.samples.push(changes.length ? total(time, changes, (summary ?? live[0].latency).boundsMillis) : { time });
  }

  /** Leaves a gap in the charts. */
  interrupt() {
    this.add({ nodes: [] });
  }
}

/** A restart sets a node's totals back to zero. */
function sameRun(before, now) {
  const passed = now.stats.uptimeMillis - before.stats.uptimeMillis;
  return passed > 0 && Math.abs(now.stats.time - before.stats.time - passed) < 1000;
}

function change(before, now) {
  const seconds = (now.stats.uptimeMillis - before.stats.uptimeMillis) / 1000;
  const rate = (valueOf) => Math.max(0, valueOf(now) - valueOf(before)) / seconds;
  const counter = (name) => rate((node) => sum(node.shards, (shard) => shard.counters[name]));
  const tallies = (field) => Object.fromEntries(Object.entries(now.tallies?.[field] ?? {}).map(([name, cells]) =>
    [name, cells.map((_, i) => rate((node) => node.tallies?.[field][name]?.[i] ?? 0))]));
  return {
    tallies: { timings: tallies("timings"), refusedStarts: tallies("refusedStarts") },
    turns: counter("turns"),
    completed: counter("sagasCompleted"),
    compensated: counter("sagasCompensated"),
    requests: rate((node) => node.latency.count),
    cores: rate((node) => node.stats.cpuMillis) / 1000,
    within: now.latency.counts.map((_, i) => rate((node) => node.latency.counts[i])),
  };
}

function total(time, changes, bounds) {
  const all = (name) => sum(changes, (each) => each[name]);
  const within = bounds.map((_, i) => sum(changes, (each) => each.within[i]));
  const requests = all("requests");
  const tallies = (field) => changes.flatMap((each) => Object.entries(each.tallies?.[field] ?? {}));
  const [timings, refusedStarts] = [tallies("timings"), tallies("refusedStarts")];
  const sagas = timingOf(timings, "saga ");
  return {
    time,
    timings,
    refusedStarts,
    refused: sum(refusedStarts, ([, cells]) => cells[0]),
    sagaMean: sagas.mean,
    sagaP99: sagas.p99,
    requests,
    turns: all("turns"),
    completed: all("completed"),
    compensated: all("compensated"),
    p50: percentile(bounds, within, requests * 0.5),
    p99: percentile(bounds, within, requests * 0.99),
  };
}

/** Interpolates inside the bucket that holds `rank`. Past the last bucket, gives its bound. */
function percentile(bounds, within, rank) {
  if (rank === 0) return NaN;
  const i = within.findIndex((count) => count >= rank);
  if (i < 0) return bounds.at(-1);
  const [from, below] = i === 0 ? [0, 0] : [bounds[i - 1], within[i - 1]];
  return from + ((bounds[i] - from) * (rank - below)) / (within[i] - below);
}
