// Sends many calls through /v1/batch, and keeps each object's in order.

import { type Answer, madeUp, received, says, succeeded, worthRetrying } from "./answer.js";
import type { Call } from "./call.js";
import { isRecord } from "./json.js";
import type { Transport } from "./transport.js";

const MAX_CALLS = 1000;
const MAX_CHARACTERS = 512 << 10;

interface Entry {
  readonly call: Call<unknown>;
  /** Its `unknown` covers every attempt. */
  last: Answer;
}

const HELD_BACK = madeUp(429, "An earlier call did not finish, and this one must not overtake it", false);

/** Gives each call's last answer. A batch that runs out of time, or leaves a write in doubt, is the last to be sent. */
export async function sendAll(transport: Transport, calls: readonly Call<unknown>[]): Promise<Entry[]> {
  const entries = calls.map((call) => ({ call, last: HELD_BACK }));
  for (const batch of batches(entries)) {
    await settle(transport, batch);
    if (batch.some(unfinished)) break;
  }
  return entries;
}

function unfinished({ call, last }: Entry): boolean {
  const final = succeeded(last) || says(last, 409) || says(last, 422);
  return worthRetrying(last) || (call.handler.$writes && last.unknown && !final);
}

function* batches(entries: Entry[]): Generator<Entry[]> {
  let batch: Entry[] = [];
  let size = 0;
  for (const entry of entries) {
    if (batch.length === MAX_CALLS || (size > 0 && size + entry.call.body.length > MAX_CHARACTERS)) {
      yield batch;
      [batch, size] = [[], 0];
    }
    batch.push(entry);
    size += entry.call.body.length;
  }
  if (batch.length > 0) yield batch;
}

async function settle(transport: Transport, batch: Entry[]): Promise<void> {
  let open = batch;
  await transport.repeat(async (attempt) => {
    const whole = await attempt({ method: "POST", path: "/v1/batch", body: `[${open.map(toJson).join()}]` });
    open.forEach((entry, index) => {
      const own = shareOf(whole, index, open.length);
      entry.last = entry.last.unknown ? { ...own, unknown: true } : own;
    });
    open = open.filter(unfinished);
    // A write that stays in doubt ends the retries, since it might arrive after them.
    return (open.find((entry) => !worthRetrying(entry.last)) ?? open[0])?.last ?? whole;
  });
}

function toJson({ call: { handler, key, idempotencyKey, trace, body } }: Entry): string {
  const head = { type: handler.$owner, key, handler: handler.$handler, idempotencyKey: idempotencyKey || undefined };
  return `${JSON.stringify(Object.assign(head, trace)).slice(0, -1)},"body":${body}}`;
}

function shareOf(whole: Answer, index: number, count: number): Answer {
  if (!succeeded(whole)) return whole;
  const entry: unknown = Array.isArray(whole.body) && whole.body.length === count && whole.body[index];
  return isRecord(entry) && typeof entry.status === "number"
    ? received(entry.status, entry.body, whole.retryAfterMs, entry.typeHash)
    : madeUp(502, "The answer to a batch does not match its calls", true);
}
