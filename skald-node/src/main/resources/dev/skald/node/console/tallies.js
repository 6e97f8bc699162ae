// How long sagas and services take, and why starts are refused. A tally is a list of numbers under a name: a count,
// or the sum of some milliseconds and then a count for each bucket.

import { card, muted, table } from "./dom.js";
import { compact, duration } from "./format.js";

/** Bounds double from 1 ms to about a minute, and then go up fourfold. */
const boundOf = (bucket) => 2 ** Math.max(bucket, 2 * bucket - 16);

const addUp = (lists) => lists.reduce((total, cells) =>
  Array.from({ length: Math.max(total.length, cells.length) }, (_, i) => (total[i] ?? 0) + (cells[i] ?? 0)), []);

/** The count, the mean and a bound on the 99th percentile of the timings whose names begin so. */
export function timingOf(timings, prefix) {
  const [millis, ...buckets] = addUp(timings.filter(([name]) => name.startsWith(prefix)).map(([, cells]) => cells));
  const count = buckets.reduce((total, each) => total + each, 0);
  let below = 0;
  const bucket = buckets.findIndex((each) => (below += each) >= count * 0.99);
  return { count, mean: count ? millis / count : NaN, p99: count ? boundOf(bucket) : NaN };
}

/** Each tally's mean rate over the samples. */
function overTime(samples, field) {
  const known = samples.filter((sample) => sample[field]);
  return [...Map.groupBy(known.flatMap((sample) => sample[field]), ([name]) => name)]
    .map(([name, same]) => ({ name, cells: addUp(same.map(([, cells]) => cells)).map((cell) => cell / known.length) }));
}

function timingsCard(title, [heading, rate, failures], samples, kind, failure) {
  const timings = overTime(samples, "timings").map(({ name, cells }) => [name, cells]);
  const names = new Set(timings.map(([name]) => String(name).split(" ")).filter(([of]) => of === kind).map(([, name]) => name));
  const rows = [...names].sort().map((name) => ({
    name,
    ...timingOf(timings, `${kind} ${name} `),
    failed: timingOf(timings, `${kind} ${name} ${failure}`).count,
  })).filter((row) => row.count > 0);
  return card(title, muted("last minute"), table([
    [heading, (row) => row.name, "text"],
    [rate, (row) => compact(row.count), "number"],
    [failures, (row) => `${compact((100 * row.failed) / row.count)}%`, "number"],
    ["Mean", (row) => duration(row.mean), "number"],
    ["99% within", (row) => duration(row.p99), "number"],
  ], rows, (row) => row.name, "None has ended."));
}

export const sagasCard = (samples) => timingsCard("Sagas", ["Type", "Ended/s", "Undone"], samples, "saga", "compensated");

export const servicesCard = (samples) =>
  timingsCard("Services", ["Service", "Attempts/s", "Failed"], samples, "attempt", "failed");

export function refusalsCard(samples) {
  const rows = overTime(samples, "refusedStarts").filter(({ cells }) => cells[0] > 0).sort((a, b) => b.cells[0] - a.cells[0]);
  return card("Refused starts", muted("last minute"), table([
    ["Why", (row) => row.name, "text"],
    ["Starts/s", (row) => compact(row.cells[0]), "number"],
  ], rows, (row) => row.name, "No start was refused."));
}
