// The rules by which each call is run at most once, and undone at most once. Two attempts may run side by side. The
// ledger's unique key then lets one commit, and the other's retry is given that one's answer.

import { Refusal } from "./errors.js";
import { isRecord, type Json, parse, stringify, withNumbers } from "./json.js";
import type { Entry, Ledger } from "./ledger.js";
import { lend } from "./loan.js";
import { read } from "./shape.js";

/** A node keeps 64 KiB of a result, in a form that is a little longer. */
const MOST_RESULT_BYTES = 60_000;
const MOST_REASON_CHARS = 1000;

export interface Context<Db> {
  /** The same in every attempt. Give it to any other service that you call. An undo has its own. */
  key: string;
  /** The transaction that also records the answer. Its methods reject once the run or the undo has settled. */
  db: Db;
}

export interface Step<Db, Input, Result> {
  /**
   * Checks the input and gives it its type, or throws. A schema library's `parse` fits. It is offered fractions as
   * `Decimal`s, and if it throws, as numbers wherever those are as exact.
   */
  input: (json: Json) => Input;
  /** The same for the result, as `undo` will get it. */
  result: (json: Json) => Result;
  /** Throw a `Refusal` to say no. Anything else that is thrown leads to another attempt. */
  run: (input: Input, context: Context<Db>) => Promise<Result>;
  undo: (input: Input, result: Result, context: Context<Db>) => Promise<unknown>;
}

export type Answer = Pick<Entry, "status" | "answer">;

export const saying = (status: number, reason: string): Answer => ({
  status,
  answer: JSON.stringify(reason.slice(0, MOST_REASON_CHARS).toWellFormed()),
});

/** A failure whose reason is for Skald's operator. */
export class Unfit extends Error {
  constructor(
    readonly status: number,
    reason: string,
    options?: ErrorOptions,
  ) {
    super(reason, options);
  }
}

interface Posted {
  step: string;
  input: Json;
  undo?: string;
}

const json = (text: string) => read(parse(text), "any") as Json;

function understood<T>(status: number, problem: string, reading: () => T): T {
  try {
    return reading();
  } catch (cause) {
    throw new Unfit(status, problem, { cause });
  }
}

/** JSON does not tell a `double` from a `BigDecimal`, so only the parser knows which it wants. */
function parsed<T>(parser: (json: Json) => T, value: Json): T {
  try {
    return parser(value);
  } catch {
    return parser(withNumbers(value));
  }
}

function posted(request: string): Posted {
  const body = understood(400, "the body is not JSON", () => json(request));
  if (isRecord(body) && typeof body.step === "string") {
    if (typeof body.undo === "string") return { step: body.step, input: null, undo: body.undo };
    if (body.input !== undefined) return { step: body.step, input: body.input };
  }
  throw new Unfit(400, "the body is neither a run nor an undo");
}

interface Untyped<Db> {
  run(input: Json, context: Context<Db>): Promise<string>;
  undo(input: Json, result: Json, context: Context<Db>): Promise<unknown>;
}

export class Steps<Db> {
  readonly #steps = new Map<string, Untyped<Db>>();

  constructor(private readonly ledger: Ledger<Db>) {}

  add<Input, Result>(name: string, step: Step<Db, Input, Result>): void {
    if (this.#steps.has(name)) throw new RangeError(`The step ${name} is added twice`);
    const [ofInput, ofResult] = [step.input.bind(step), step.result.bind(step)];
    const typed = (input: Json) => understood(400, `the input does not fit ${name}`, () => parsed(ofInput, input));
    this.#steps.set(name, {
      async run(input, { key, db }) {
        const result = stringify(await lend(db, (db) => step.run(typed(input), { key, db })));
        if (Buffer.byteLength(result) > MOST_RESULT_BYTES) throw new Unfit(500, "the result is too large");
        understood(500, `the result does not fit ${name}`, () => parsed(ofResult, json(result)));
        return result;
      },
      undo: (input, result, { key, db }) =>
        lend(db, (db) => step.undo(typed(input), parsed(ofResult, result), { key, db })),
    });
  }

  async answer(key: string, request: string): Promise<Answer> {
    const { step, input, undo } = posted(request);
    if (undo !== undefined) return this.ledger.transaction((db) => this.#undo(db, undo, request));
    const once = (decide: (db: Db) => Answer | Promise<Answer>) =>
      this.ledger.transaction(async (db) => {
        const earlier = await this.#earlier(db, key, request);
        if (earlier) return earlier;
        const answer = await decide(db);
        await this.ledger.add(db, key, { request, ...answer });
        return answer;
      });
    try {
      return await once(async (db) => ({ status: 200, answer: await this.#named(step).run(input, { key, db }) }));
    } catch (failure) {
      if (!(failure instanceof Refusal)) throw failure;
      return once(() => saying(422, failure.message)); // What the step wrote has been rolled back.
    }
  }

  async #earlier(db: Db, key: string, request: string): Promise<Answer | undefined> {
    const entry = await this.ledger.find(db, key);
    if (entry?.status !== 200) return entry;
    // Only a restored cluster still listens, and its saga must not complete on an effect that has gone.
    if (await this.ledger.find(db, `${key}-undo`)) return saying(422, "it has been undone");
    if (entry.request !== request) throw new Unfit(409, "it has applied another input under this key");
    return entry;
  }

  async #undo(db: Db, ofRun: string, request: string): Promise<Answer> {
    const [key, done] = [`${ofRun}-undo`, { status: 200, answer: "null" }];
    if (await this.ledger.find(db, key)) return done;
    const run = await this.ledger.find(db, ofRun);
    if (!run) await this.ledger.add(db, ofRun, { request, ...saying(422, "its undo came first") });
    if (run?.status !== 200) return saying(409, "it has not applied this call, so undo by hand what was done by hand");
    const { step, input } = posted(run.request);
    await this.#named(step).undo(input, json(run.answer), { key, db });
    await this.ledger.add(db, key, { request, ...done });
    return done;
  }

  #named(name: string): Untyped<Db> {
    const step = this.#steps.get(name);
    if (!step) throw new Unfit(404, `it has no step ${name}`);
    return step;
  }
}
