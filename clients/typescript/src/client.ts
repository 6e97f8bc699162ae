import { setTimeout as sleep } from "node:timers/promises";
import { type Answer, detailOf, madeUp, says, succeeded } from "./answer.js";
import { sendAll } from "./batch.js";
import { type Call, type CallOptions, prepare } from "./call.js";
import { Doubts, failureOfRead } from "./doubts.js";
import { Refusal, SkaldError, UnreadableAnswer } from "./errors.js";
import type { Change, Ended, FeedPage } from "./feed.js";
import { Gatherer } from "./gather.js";
import { digitsOf, isRecord, type Json, parse, stringify } from "./json.js";
import type { HttpRequest } from "./node.js";
import type { Answering, Handler, ObjectType, Saga, Signal } from "./operations.js";
import { bodyOf, currentTrace, pathOf } from "./request.js";
import { read } from "./shape.js";
import { backoffMs, type ClientOptions, Transport } from "./transport.js";
import { issueToken, poll, type Watched } from "./watch.js";

/** The longest that a node is asked to hold an answer. It adds to the time that a silent node can cost. */
const LONGEST_HOLD_SECONDS = 2;

const PHASES = ["running", "compensating", "completed", "compensated"] as const;

/** Where a saga stands. */
export interface SagaStatus {
  /** `completed` and `compensated` are final, and mean that every effect or undo is visible. */
  status: (typeof PHASES)[number];
  /** True while it runs past its point of no return. */
  decided?: boolean;
  /** The step that it is at, or that refused. */
  step?: string;
  /** Why it is being undone, or was. */
  reason?: string;
  /** What holds it up. */
  stalled?: string;
  /** The type and id, joined by a slash, of the saga that a running one is a step of. */
  parent?: string;
  /** How many of its children it is waiting for. */
  childrenLeft?: number;
  /** Why its step's last round was refused, while it waits for the next. */
  refusal?: string;
  /** When that is due, in epoch milliseconds. */
  nextRoundAt?: number;
  /** What a completed saga returned. {@link resultOf} gives it with its type. */
  result?: Json;
  /** The signal that it waits for, if its plan publishes results. */
  awaiting?: string;
  /** What its plan has published so far. */
  results?: Record<string, Json>;
  /** True once an operator has removed its result and its reason. */
  purged?: boolean;
  /** Why a row of an index or a feed lacks the result that its saga completed with. */
  error?: string;
  /** Changes with the migrations and custom JSON forms of `result`. */
  typeHash?: string;
  /** The same, for each of `results`. */
  typeHashes?: Record<string, string>;
}

export interface JournalEntry {
  number: number;
  /** Epoch milliseconds. */
  time: number;
  sender: string;
  outcome: string;
  message?: string;
  key?: string;
  body?: Json;
  result?: Json;
  reason?: string;
}

export interface JournalPage {
  entries: JournalEntry[];
  /** The next page's cursor, or null at the end. */
  next: string | null;
}

export type IndexValue = string | number | bigint | boolean;

/** A part of an ordered index, from `from` up to but not including `to`. Give each page the same range. */
export interface IndexRange {
  from?: string | number | bigint | Date;
  to?: string | number | bigint | Date;
  /** Gives the greatest first. */
  reverse?: boolean;
}

/** How many an index has under some values, and the sum of their field, or 0 if it sums none. */
export interface IndexTotals {
  count: number;
  sum: bigint;
}

/** Some of what an index has under the values that were asked for. It may be short or empty before the end. */
export interface IndexPage<T> {
  /** Each object's state by its key, or each saga's status by its id, in the index's order. */
  found: Map<string, T>;
  /** The next page's cursor, or null at the end. */
  next: string | null;
}

/** Calls one application. Make one, and share it. */
export class Client {
  readonly #transport: Transport;
  readonly #gatherer: Gatherer;
  readonly #doubts = new Doubts();

  constructor(options: ClientOptions) {
    this.#transport = new Transport(options);
    this.#gatherer = new Gatherer(this.#transport);
  }

  /** Gives the handler's result, once its effect is durable. Many calls at once share requests. */
  async call<I, R>(handler: Handler<I, R>, key: string, message: NoInfer<I>, options?: CallOptions): Promise<R> {
    const call = prepare(handler, key, message, options);
    const headers = handler.$writes ? { ...call.trace, "idempotency-key": call.idempotencyKey } : call.trace;
    const path = `${call.path}/${handler.$handler}`;
    return this.#resultOf(call, await this.#gatherer.send(call, { method: "POST", path, headers, body: call.body }));
  }

  /** Sends calls from {@link prepare} in batches, each object's in order. Answers as `Promise.allSettled` does. */
  async callAll<R>(calls: readonly Call<R>[]): Promise<PromiseSettledResult<R>[]> {
    return (await sendAll(this.#transport, calls)).map(({ call, last }) => {
      try {
        return { status: "fulfilled", value: this.#resultOf(call as Call<R>, last) };
      } catch (reason) {
        return { status: "rejected", reason };
      }
    });
  }

  /** Reads an object's state, linearizably. */
  async state<S>(type: ObjectType<S>, key: string): Promise<S> {
    const { state, typeHash = "" } = await this.#get(pathOf("objects", type.$object, key), "state");
    return typed(state, typeHash, type) as S;
  }

  /** A page of an object's or a saga's journal, newest first. */
  async journal(type: ObjectType<unknown> | Saga<never>, key: string, cursor = "", limit = 100): Promise<JournalPage> {
    const owner = "$saga" in type ? pathOf("sagas", type.$saga, key) : pathOf("objects", type.$object, key);
    const query = new URLSearchParams({ cursor, limit: String(limit) }).toString();
    return read(await this.#get(`${owner}/journal?${query}`, "entries"), "any") as JournalPage;
  }

  /** A page of the objects that an index has under those values. It fails with 409 while the index is being filled. */
  async find<S>(
    type: ObjectType<S>,
    index: string,
    values: readonly IndexValue[],
    cursor = "",
    limit = 100,
    range: IndexRange = {},
  ): Promise<IndexPage<S>> {
    const page = await this.#get(lookUpPath(type.$object, index, values, cursor, limit, range), "objects");
    const found = new Map<string, S>();
    for (const { key, state, typeHash = "", error } of page.objects as Record<string, unknown>[]) {
      if (typeof error === "string") throw new SkaldError(error, 500, false);
      found.set(key as string, typed(state, typeHash, type) as S);
    }
    return { found, next: page.next as string | null };
  }

  /** As {@link find}, for an index of sagas. */
  async findSagas(
    saga: Saga<never>,
    index: string,
    values: readonly IndexValue[],
    cursor = "",
    limit = 100,
    range: IndexRange = {},
  ): Promise<IndexPage<SagaStatus>> {
    const page = await this.#get(lookUpPath(saga.$saga, index, values, cursor, limit, range), "sagas");
    const rows = read(page.sagas, "any") as (SagaStatus & { id: string })[];
    return { found: new Map(rows.map((row) => [row.id, row])), next: page.next as string | null };
  }

  /** The count and the sum that an index keeps under those values. */
  async totals(
    type: ObjectType<unknown> | Saga<never>,
    index: string,
    values: readonly IndexValue[],
  ): Promise<IndexTotals> {
    const path = pathOf("indexes", "$saga" in type ? type.$saga : type.$object, index);
    const query = new URLSearchParams();
    for (const value of values) query.append("value", String(value));
    const { count, sum } = await this.#get(`${path}/totals?${query.toString()}`, "count");
    return { count: Number(digitsOf(count)), sum: BigInt(digitsOf(sum) ?? 0) };
  }

  /** A cursor for each shard, at that time or the present. It fails with 410 if later entries may have expired. */
  async feedCursors(type: ObjectType<unknown> | Saga<never>, from?: Date): Promise<string[]> {
    const path = `/v1/changes/${"$saga" in type ? type.$saga : type.$object}`;
    return (await this.#get(from ? `${path}?from=${from.toISOString()}` : path, "next")).next as string[];
  }

  /** One shard's next changes to objects of that type. */
  async changes<S>(type: ObjectType<S>, cursor: string, limit = 100): Promise<FeedPage<Change<S>>> {
    return this.#feedPage(type.$object, cursor, limit, ({ state, typeHash = "", ...entry }) => ({
      ...(read(entry, "any") as Change<S>),
      ...(state !== undefined && { state: typed(state, typeHash, type) as S }),
    }));
  }

  /** As {@link changes}, for the sagas that have ended. */
  async outcomes(saga: Saga<never>, cursor: string, limit = 100): Promise<FeedPage<Ended>> {
    return this.#feedPage(saga.$saga, cursor, limit, (entry) => read(entry, "any") as Ended);
  }

  /** Starts a saga, once for each id, and answers when the start is durable. */
  start<I>(saga: Saga<I>, id: string, input: NoInfer<I>): Promise<SagaStatus> {
    return this.run(saga, id, input, 0);
  }

  /** Starts a saga, and waits until it ends or shows `awaiting`. After `waitMs` it gives the status so far. */
  async run<I>(saga: Saga<I>, id: string, input: NoInfer<I>, waitMs: number): Promise<SagaStatus> {
    const path = pathOf("sagas", saga.$saga, id);
    const until = after(waitMs);
    const first = await this.#status({ method: "PUT", path, headers: currentTrace(), body: bodyOf(input) }, until);
    return this.#follow(path, first, until, (status) => ended(status) || status.awaiting !== undefined);
  }

  /** Waits for the end of a saga that has started. After `waitMs` it gives the status so far. */
  async wait(saga: Saga<never>, id: string, waitMs: number): Promise<SagaStatus> {
    const path = pathOf("sagas", saga.$saga, id);
    const until = after(waitMs);
    return this.#follow(path, await this.#status({ method: "GET", path }, until), until, ended);
  }

  /** A saga's status, or undefined if it never started. */
  async inspect(saga: Saga<never>, id: string): Promise<SagaStatus | undefined> {
    try {
      return await this.wait(saga, id, 0);
    } catch (error) {
      if (error instanceof SkaldError && error.status === 404) return undefined;
      throw error;
    }
  }

  /** Gives a saga a signal. It fails with 409 if that is too late. */
  async signal<V>(signal: Signal<V>, id: string, value: NoInfer<V>): Promise<SagaStatus> {
    const path = `${pathOf("sagas", signal.$owner, id)}/signals/${signal.$signal}`;
    return this.#status({ method: "POST", path, body: bodyOf(value) });
  }

  /** Undoes a saga. It fails with 409 if the saga has decided to complete. */
  async cancel(saga: Saga<never>, id: string): Promise<SagaStatus> {
    return this.#status({ method: "POST", path: `${pathOf("sagas", saga.$saga, id)}/cancel` });
  }

  /** Gives an object's state once it is newer than the version `after`, or when `waitMs` is over. */
  async watch<S>(type: ObjectType<S>, key: string, after = "", waitMs = 30_000): Promise<Watched<S>> {
    const seen = await poll(this.#transport, pathOf("objects", type.$object, key), after, waitMs);
    return { ...seen, value: typed(seen.value.state, seen.value.typeHash ?? "", type) as S };
  }

  /** As {@link watch}, for the status of a saga that has started. */
  async watchSaga(saga: Saga<never>, id: string, after = "", waitMs = 30_000): Promise<Watched<SagaStatus>> {
    const seen = await poll(this.#transport, pathOf("sagas", saga.$saga, id), after, waitMs);
    return { ...seen, value: read(seen.value, "any") as SagaStatus };
  }

  /** A token with which a browser can watch only that object or saga, for up to an hour. */
  async watchToken(type: ObjectType<unknown> | Saga<never>, key: string, lifeMs = 900_000): Promise<string> {
    const name = "$saga" in type ? type.$saga : type.$object;
    return issueToken(this.#transport, pathOf("watch-tokens", name, key), lifeMs);
  }

  /** Lets the attempts under way finish, makes no more, and closes the connections. */
  close(): Promise<void> {
    this.#gatherer.flush();
    return this.#transport.close();
  }

  #resultOf<R>(call: Call<R>, last: Answer): R {
    if (succeeded(last)) return typed(last.body, last.typeHash, call.handler) as R;
    if (says(last, 422)) throw new Refusal(detailOf(last));
    if (!call.handler.$writes) throw failureOfRead(last);
    const unknown = last.unknown || call.triedBefore;
    throw this.#doubts.failure(
      `${call.path} ${call.idempotencyKey}`,
      { ...last, unknown },
      call.idempotencyKey,
      call.chosen,
    );
  }

  async #get(path: string, field: string): Promise<Record<string, unknown>> {
    const last = await this.#transport.send({ method: "GET", path });
    if (!succeeded(last)) throw failureOfRead(last);
    if (isRecord(last.body) && field in last.body) return last.body;
    throw new SkaldError(`The answer has no "${field}"`, 502, false);
  }

  async #feedPage<T>(
    type: string,
    cursor: string,
    limit: number,
    entryOf: (entry: Record<string, unknown>) => T,
  ): Promise<FeedPage<T>> {
    const query = new URLSearchParams({ cursor, limit: String(limit) }).toString();
    const page = await this.#get(`/v1/changes/${type}?${query}`, "entries");
    const entries = (page.entries as Record<string, unknown>[]).map(entryOf);
    return { entries, next: page.next as string[], caughtUp: page.caughtUp === true };
  }

  async #follow(path: string, status: SagaStatus, until: number, done: typeof ended): Promise<SagaStatus> {
    for (let polls = 0; !done(status) && performance.now() < until; polls++) {
      await sleep(Math.max(0, Math.min(until - performance.now(), backoffMs(polls))));
      const last = await this.#askSaga({ method: "GET", path }, until);
      // A failed poll is a failed read, but the caller must not take it to mean that nothing began.
      if (!succeeded(last)) throw this.#doubts.failure(path, { ...last, unknown: true });
      status = last.body as SagaStatus;
    }
    return status;
  }

  async #status(request: HttpRequest, until = 0): Promise<SagaStatus> {
    const last = await this.#askSaga(request, until);
    if (succeeded(last)) return last.body as SagaStatus;
    throw request.method !== "GET" || says(last, 410) ? this.#doubts.failure(request.path, last) : failureOfRead(last);
  }

  /** If the answer succeeds, its body is a saga's status. */
  async #askSaga(request: HttpRequest, until: number): Promise<Answer> {
    const seconds = Math.max(0, Math.min(LONGEST_HOLD_SECONDS, Math.floor((until - performance.now()) / 1000)));
    const headers = seconds > 0 ? { ...request.headers, prefer: `wait=${seconds}` } : request.headers;
    const last = await this.#transport.send({ ...request, headers }, seconds * 1000);
    if (!succeeded(last)) return last;
    const body = read(last.body, "any");
    const isStatus = isRecord(body) && PHASES.some((phase) => phase === body.status);
    return isStatus ? { ...last, body } : madeUp(502, "The answer is no saga's status", true);
  }
}

/** The result of a completed saga. It throws for any other, or if the result is purged or has an `error`. */
export function resultOf<R>({ $shape, $hash }: Saga<never, R>, status: SagaStatus): R {
  if (status.status !== "completed") throw new RangeError(`The saga has no result: it is ${status.status}`);
  if (status.purged) throw new RangeError("The saga completed, but its result has been purged");
  if (status.error) throw new RangeError(`The saga completed, but its result can't be given: ${status.error}`);
  const hash = status.typeHash ?? "";
  return typed(parse(stringify(status.result)), hash, { $shape, $hash: $hash ?? hash }) as R;
}

function lookUpPath(
  type: string,
  index: string,
  values: readonly IndexValue[],
  cursor: string,
  limit: number,
  range: IndexRange,
): string {
  const query = new URLSearchParams({ state: "true", cursor, limit: String(limit) });
  for (const name of ["from", "to", "reverse"] as const) {
    const given = range[name];
    if (given !== undefined) query.set(name, given instanceof Date ? given.toISOString() : String(given));
  }
  for (const value of values) query.append("value", String(value));
  return `${pathOf("indexes", type, index)}?${query.toString()}`;
}

function ended({ status }: SagaStatus): boolean {
  return status === "completed" || status === "compensated";
}

function after(waitMs: number): number {
  if (!(waitMs >= 0)) throw new RangeError("A wait must be zero or more milliseconds");
  return performance.now() + waitMs;
}

function typed(value: unknown, hash: unknown, { $shape, $hash }: Answering): unknown {
  if ($shape !== "void" && value !== null && hash !== $hash) {
    throw new UnreadableAnswer("has other migrations, or another custom JSON form");
  }
  return read(value, $shape);
}
