import { randomBytes } from "node:crypto";
import type { Handler } from "./operations.js";
import { bodyOf, currentTrace, pathOf } from "./request.js";

/** The form of the keys that all of Skald's clients make. */
const MADE_BY_A_CLIENT = /^[\w-]{20}\.[0-9a-z]{1,13}$/;

export interface CallOptions {
  /** A key that you can make again after your own crash, such as a payment's id. By default the client makes one. */
  idempotencyKey?: string;
}

/** One message for one object, with the key under which every try of it is sent. */
export interface Call<R> {
  readonly handler: Handler<never, R>;
  readonly key: string;
  /** The object's path. */
  readonly path: string;
  readonly body: string;
  /** Empty for a query. */
  readonly idempotencyKey: string;
  /** Whether the caller gave that key. */
  readonly chosen: boolean;
  /** Whether its key can only have come from the error of an earlier try, perhaps in another process. */
  readonly triedBefore: boolean;
  readonly trace: Record<string, string>;
}

/** Makes a call for `Client.callAll`. It takes effect at most once, however often it is sent. */
export function prepare<I, R>(
  handler: Handler<I, R>,
  key: string,
  message: NoInfer<I>,
  { idempotencyKey }: CallOptions = {},
): Call<R> {
  if (idempotencyKey !== undefined && !/^[!-~]{1,512}$/.test(idempotencyKey)) {
    throw new RangeError("An idempotency key must be 1 to 512 characters of printable ASCII, with no spaces");
  }
  return {
    handler,
    key,
    path: pathOf("objects", handler.$owner, key),
    body: bodyOf(message),
    idempotencyKey: handler.$writes ? (idempotencyKey ?? freshKey()) : "",
    chosen: idempotencyKey !== undefined,
    triedBefore: MADE_BY_A_CLIENT.test(idempotencyKey ?? ""),
    trace: currentTrace(),
  };
}

/** Wholly random, since a counter would repeat in each copy of a forked or snapshotted process. */
function freshKey(): string {
  return `${randomBytes(15).toString("base64url")}.0`;
}
