import { succeeded } from "./answer.js";
import { failureOfRead } from "./doubts.js";
import { SkaldError } from "./errors.js";
import { isRecord } from "./json.js";
import type { Transport } from "./transport.js";

const LONGEST_WAIT_MS = 60_000;

/** An object's state or a saga's status, as a watch found it. */
export interface Watched<T> {
  value: T;
  /** What to give the next watch. It stays the same while nothing happens. */
  version: string;
  /** Whether there may have been other values since the version that was given. */
  skipped: boolean;
}

/** Gives what a read of `path` would, once that is newer than `after` or the wait is over. */
export async function poll(
  transport: Transport,
  path: string,
  after: string,
  waitMs: number,
): Promise<Watched<Record<string, unknown>>> {
  if (!(waitMs >= 0 && waitMs <= LONGEST_WAIT_MS)) throw new RangeError(`A watch waits for 0 to ${LONGEST_WAIT_MS} ms`);
  const seconds = Math.ceil(waitMs / 1000);
  const target = `${path}/watch?${new URLSearchParams({ after }).toString()}`;
  const headers = { prefer: `wait=${seconds}` };
  const last = await transport.send({ method: "GET", path: target, headers }, seconds * 1000);
  if (!succeeded(last)) throw failureOfRead(last);
  const { version, skipped, ...value } = isRecord(last.body) ? last.body : {};
  if (typeof version !== "string") throw new SkaldError('The answer has no "version"', 502, false);
  return { value, version, skipped: skipped === true };
}

export async function issueToken(transport: Transport, path: string, lifeMs: number): Promise<string> {
  const last = await transport.send({ method: "POST", path: `${path}?seconds=${Math.floor(lifeMs / 1000)}` });
  if (!succeeded(last)) throw failureOfRead(last);
  if (isRecord(last.body) && typeof last.body.token === "string") return last.body.token;
  throw new SkaldError('The answer has no "token"', 502, false);
}
