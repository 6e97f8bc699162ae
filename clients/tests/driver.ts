// Lets the tests use the TypeScript client. drivers.py describes the lines that it reads and writes.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { isDeepStrictEqual } from "node:util";
import { context, createTraceState, trace } from "@opentelemetry/api";
import { AsyncLocalStorageContextManager } from "@opentelemetry/context-async-hooks";
import {
  Client,
  type ClientOptions,
  Decimal,
  prepare,
  Refusal,
  resultOf,
  SkaldError,
  UnreadableAnswer,
} from "@skald/client";
import { filing, notebook, type NotesKinds, purse } from "./notes.js";

interface Step extends ClientOptions {
  do: string;
  key: string;
  number: string;
  idempotencyKey?: string;
  authority?: string;
  calls: Step[];
  size: number;
  wait: number;
  after: string;
  trace: string;
  span: string;
  step: Step;
}

function outcome(error: unknown): unknown {
  if (error instanceof Refusal) return { refused: error.message };
  if (error instanceof RangeError) return "invalid";
  if (error instanceof UnreadableAnswer) return "unreadable";
  if (!(error instanceof SkaldError)) throw error;
  return { status: error.status, unknown: error.outcomeUnknown, key: error.idempotencyKey };
}

const ODDITIES = {
  text: null,
  colour: null,
  tree: { weight: 1n, children: null },
  totals: { none: null },
  reals: [null, NaN, Infinity, -Infinity, -0],
  ratio: NaN,
};

let skald: Client;

async function perform(step: Step): Promise<unknown> {
  const { key, idempotencyKey } = step;
  const number = BigInt(step.number ?? 0);
  switch (step.do) {
    case "connect":
      await skald?.close();
      skald = new Client({ ...step, ca: step.authority && readFileSync(step.authority, "utf8") });
      return true;
    case "traced": {
      const span = { traceId: step.trace, spanId: step.span, traceFlags: 1, traceState: createTraceState("shop=1") };
      return context.with(trace.setSpanContext(context.active(), span), () => perform(step.step));
    }
    case "append":
      return String(await skald.call(notebook.append, key, { number }, { idempotencyKey }));
    case "together":
      return Promise.all(step.calls.map((each) => perform(each).catch(outcome)));
    case "crowd": {
      // So many callers take turns at `size` steps, each on a key of its own.
      let next = 0;
      const caller = async () => {
        const answers = new Set<string>();
        while (next < step.size) answers.add(JSON.stringify(await perform({ ...step.step, key: `${key}${next++}` })));
        return [...answers];
      };
      return [...new Set((await Promise.all(Array.from({ length: Number(number) }, caller))).flat())];
    }
    case "appendAll": {
      const calls = step.calls.map((call) => prepare(notebook.append, call.key, { number: BigInt(call.number) }));
      const settled = await skald.callAll(calls);
      return settled.map((each) => (each.status === "fulfilled" ? String(each.value) : outcome(each.reason)));
    }
    case "fillAndLook": {
      const calls = step.calls.map((call) =>
        call.number ? prepare(purse.fill, call.key, { cents: BigInt(call.number) }) : prepare(purse.look, call.key, {}),
      );
      const settled = await skald.callAll<void | { cents: bigint }>(calls);
      return settled.map((each) =>
        each.status === "fulfilled" ? String(each.value?.cents ?? "filled") : outcome(each.reason),
      );
    }
    case "state":
      return (await skald.state(notebook, key)).numbers.map(String);
    case "look":
      return String((await skald.call(purse.look, key, {})).cents);
    case "echo": {
      const value = kinds(step.size);
      return isDeepStrictEqual(await skald.call(notebook.echo, key, { value }), value);
    }
    case "negativeZero": {
      const { real, small } = await skald.call(notebook.echo, key, { value: { ...kinds(0), real: -0, small: -0 } });
      return Object.is(real, -0) && Object.is(small, 0);
    }
    case "odd": {
      const answers = await Promise.all([false, true].map((absent) => skald.call(notebook.odd, key, { absent })));
      return isDeepStrictEqual(answers, [ODDITIES, null]);
    }
    case "inexact":
      // @ts-expect-error A long is a bigint.
      return String(await skald.call(notebook.append, key, { number: Number(number) }));
    case "notFinite":
      return skald.call(notebook.echo, key, { value: { ...kinds(0), raw: [NaN] } });
    case "run":
      return (await skald.run(filing, key, { notebook: key }, step.wait * 1000)).status;
    case "result":
      return String(resultOf(filing, await skald.wait(filing, key, 60_000)).stamp + 0n);
    case "progress": {
      const { decided, parent, childrenLeft, refusal, nextRoundAt } = await skald.wait(filing, key, 0);
      return [decided, parent, childrenLeft, refusal, nextRoundAt];
    }
    case "inspect":
      return (await skald.inspect(filing, key))?.status ?? "none";
    case "signal":
      return (await skald.signal(filing.approval, key, { stamp: number })).status;
    case "cancel":
      return (await skald.cancel(filing, key)).status;
    case "fill":
      await skald.call(purse.fill, key, { cents: number });
      return true;
    case "find":
      return [...(await skald.find(purse, "byCents", [number])).found].map(([name, { cents }]) => `${name}=${cents}`);
    case "richest": {
      const range = { from: number, to: BigInt(number) + 2n, reverse: true };
      return [...(await skald.find(purse, "richest", [], "", 100, range)).found.keys()];
    }
    case "totals": {
      const { count, sum } = await skald.totals(purse, "richest", []);
      return [String(count), String(sum)];
    }
    case "findSagas":
      return [...(await skald.findSagas(filing, "byNotebook", [key])).found].map(([id, it]) => `${id}=${it.status}`);
    case "changes": {
      const cursors = await skald.feedCursors(purse, new Date(Number(number)));
      const pages = await Promise.all(cursors.map((cursor) => skald.changes(purse, cursor)));
      return pages.flatMap((page) => page.entries.map((each) => `${each.object}=${String(each.state?.cents)}`));
    }
    case "outcomes": {
      const cursors = await skald.feedCursors(filing, new Date(Number(number)));
      const pages = await Promise.all(cursors.map((cursor) => skald.outcomes(filing, cursor)));
      return pages.flatMap((page) => page.entries.map((each) => `${each.id}=${each.status}`));
    }
    case "watch": {
      const { value, skipped, version } = await skald.watch(purse, key, step.after, step.wait * 1000);
      return [String(value.cents), skipped, version];
    }
    case "watchSaga": {
      const { value, skipped, version } = await skald.watchSaga(filing, key, step.after, step.wait * 1000);
      return [value.status, skipped, version];
    }
    case "watchToken":
      return skald.watchToken(purse, key, 60_000);
    case "journal":
      return (await skald.journal(notebook, key)).entries.length;
  }
  throw new Error(step.do);
}

function kinds(size: number): NotesKinds {
  const totals: Record<string, bigint> = { ["__proto__"]: 1n };
  for (let i = 0; i < size; i++) totals[`k${i}`] = i % 10 ? BigInt(i) : 2n ** 63n - 1n - BigInt(i);
  return {
    large: -(2n ** 63n),
    small: 7,
    real: 1e17,
    exact: new Decimal("0.12345678901234567890"),
    huge: 10n ** 30n,
    'it\'s "from"': '"\\ud8001", 12345678901234567890 \u{10000}',
    colour: "GREEN",
    at: "2030-01-31T09:00:00Z",
    totals,
    maybe: null,
    tree: { weight: 1n, children: [{ weight: 2n ** 63n - 1n, children: [] }] },
    raw: [9007199254740993n, 1, new Decimal("0.10000000000000000001"), null, "\u{10000}1", "\\ud8001"],
  };
}

context.setGlobalContextManager(new AsyncLocalStorageContextManager());
for await (const line of createInterface({ input: process.stdin })) {
  console.log(JSON.stringify(await perform(JSON.parse(line) as Step).catch(outcome)));
}
