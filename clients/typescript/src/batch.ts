// Sends many calls through /v1/batch, and keeps each object's in order.

import { type Answer, madeUp, received, says, succeeded, worthRetrying } from "./answer.js";
import type { Call } from "./call.js";
import { isRecord } from "./json.js";
import type { Transport } from "./transport.js";

export const MAX_CALLS = 1000;
export const MAX_BYTES = 512 << 10;

interface Entry {
  readonly call: Call<unknown>;
  /** Its `unknown` covers every attempt. */
  last: Answer;
}

const HELD_BACK = madeUp(429, "An earlier call did not finish, and this one must not overtake it", false);

/** Gives each call's last answer. A batch that runs out of time, or leaves a write in doubt, is the last to be sent. */
export async function sendAll(transport: Transport, calls: readonly Call<unknown>[]): Promise<Entry[]> {
  const entries = calls.map((call) => ({ call, last: HELD_BACK }));
  // The objects with a call that has failed. The caller may send it again, so no later one may pass it.
  const halted = new Set<string>();
  for (const batch of rounds(entries).flatMap((round) => [...batches(round)])) {
    if (!(await settle(transport, batch, halted))) break;
  }
  return entries;
}

/** A query that is repeated runs anew, so a write goes in a later round than the queries before it to its object. */
function rounds(entries: Entry[]): Entry[][] {
  const all: Entry[][] = [];
  const latest = new Map<string, { round: number; writes: boolean }>();
  for (const entry of entries) {
    const before = latest.get(entry.call.path) ?? { round: 0, writes: true };
    const writes = entry.call.handler.$writes;
    const round = before.round + (writes && !before.writes ? 1 : 0);
    latest.set(entry.call.path, { round, writes });
    (all[round] ??= []).push(entry);
  }
  return all;
}

function* batches(entries: Entry[]): Generator<Entry[]> {
  let batch: Entry[] = [];
  let total = 0;
  for (const entry of entries) {
    // Its key may be there twice, since the next call names it.
    const size = Buffer.byteLength(toJson(entry.call, entry.call.idempotencyKey));
    if (batch.length === MAX_CALLS || (total > 0 && total + size > MAX_BYTES)) {
      yield batch;
      [batch, total] = [[], 0];
    }
    batch.push(entry);
    total += size;
  }
  if (batch.length > 0) yield batch;
}

/** Says whether more batches may follow. */
async function settle(transport: Transport, batch: Entry[], halted: Set<string>): Promise<boolean> {
  const isOpen = ({ call, last }: Entry) => !isFinal(last) && !halted.has(call.path);
  let open = batch.filter(isOpen);
  let mustHalve = false;
  if (open.length === 0) return true;
  await transport.repeat(async (attempt) => {
    const whole = await attempt({ method: "POST", path: "/v1/batch", body: encode(open) });
    // One call may be at fault, or just their number. An error that this client made up says neither.
    mustHalve = open.length > 1 && [400, 413].includes(whole.status) && (whole.fromSkald || whole.unknown);
    open.forEach((entry, index) => {
      const share = mustHalve ? { ...HELD_BACK, unknown: whole.unknown } : shareOf(whole, index, open.length);
      const own = says(share, 412) ? HELD_BACK : share;
      entry.last = entry.last.unknown ? { ...own, unknown: true } : own;
    });
    if (mustHalve) return whole;
    haltFailed(open, halted);
    open = open.filter(isOpen);
    return open[0]?.last ?? whole;
  });
  if (!mustHalve) return open.length === 0 && !batch.some(isInDoubt);
  const half = open.length >> 1;
  return (await settle(transport, open.slice(0, half), halted)) && settle(transport, open.slice(half), halted);
}

/** Judges each object by its first call that is not final, since the others are repeated with that one. */
function haltFailed(batch: Entry[], halted: Set<string>): void {
  const first = new Map<string, Answer>();
  for (const { call, last } of batch) {
    if (!isFinal(last) && !first.has(call.path)) first.set(call.path, last);
  }
  for (const [path, last] of first) {
    if (!worthRetrying(last)) halted.add(path);
  }
}

/** Whether no repeat of the call can take effect. */
function isFinal(answer: Answer): boolean {
  return succeeded(answer) || [409, 410, 422].some((verdict) => says(answer, verdict));
}

function isInDoubt({ call, last }: Entry): boolean {
  return call.handler.$writes && last.unknown && !isFinal(last);
}

/** A node goes on after a 403, so each call names the write that it must follow. */
function encode(batch: Entry[]): string {
  const latest = new Map<string, string>();
  const calls = batch.map(({ call }) => {
    const after = latest.get(call.path);
    if (call.idempotencyKey) latest.set(call.path, call.idempotencyKey);
    return toJson(call, after);
  });
  return `[${calls.join()}]`;
}

export function toJson({ handler, key, idempotencyKey, trace, body }: Call<unknown>, after?: string): string {
  const head = { type: handler.$owner, key, handler: handler.$handler, idempotencyKey: idempotencyKey || undefined };
  return `${JSON.stringify({ ...head, after, ...trace }).slice(0, -1)},"body":${body}}`;
}

export function shareOf(whole: Answer, index: number, count: number): Answer {
  if (!succeeded(whole)) return whole;
  const entry: unknown = Array.isArray(whole.body) && whole.body.length === count && whole.body[index];
  return isRecord(entry) && typeof entry.status === "number"
    ? received(entry.status, entry.body, whole.retryAfterMs, entry.typeHash)
    : madeUp(502, "The answer to a batch does not match its calls", true);
}
