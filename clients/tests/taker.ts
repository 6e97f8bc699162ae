// The worker under test, behind the kind of server that its argument names. workers.py explains `act`.

import { createServer } from "node:http";
import { serve } from "@hono/node-server";
import { Decimal, type Json, postgres, Refusal, Worker } from "@skald/client/worker";
import express from "express";
import pg from "pg";
import { z } from "zod";

const Long = z.union([z.int(), z.bigint()]).transform(BigInt);
const Take = z.object({ id: z.string(), amount: Long });
const Taken = z.object({ amount: Long, extra: z.string() });

async function act(db: pg.PoolClient, id: string, amount: bigint, key: string): Promise<string> {
  const { rows } = await db.query<{ act: string }>("select act($1, $2, $3)", [id, amount, key]);
  const mood = rows[0].act.replace(/^(stray|builder|savepoint) /, "");
  if (rows[0].act.startsWith("stray")) stray(db, id).catch(() => undefined);
  if (rows[0].act.startsWith("builder")) strayBuilder(db, id);
  if (rows[0].act.startsWith("savepoint")) await db.query("savepoint left_open");
  if (mood === "refuse") throw new Refusal("sold out \u{1F39F}");
  if (mood === "throw") throw new Error("a private detail");
  if (mood === "swallow") await db.query("select 1 / 0").catch(() => undefined);
  return mood === "huge" ? "x".repeat(70_000) : "";
}

async function stray(db: pg.PoolClient, id: string): Promise<void> {
  await db.query("select 1");
  await db.query("insert into effects values ($1, 1000)", [id]);
  await db.query("select 1 / 0");
}

/** Chains calls that give no promise, as a query builder's user does, where a throw would end the process. */
function strayBuilder(db: pg.PoolClient, id: string): void {
  setTimeout(() => {
    db.escapeLiteral(id);
    const chained = db.setMaxListeners(10).setMaxListeners(10);
    chained.query("insert into effects values ($1, 1000)", [id]).catch(() => undefined);
  }, 50);
}

const Mixed = z.object({
  rate: z.number(),
  rates: z.array(z.number()),
  exact: z.union([z.number(), z.instanceof(Decimal)]),
});
const Price = z.object({ price: z.instanceof(Decimal) });
const echo = <T>(parse: (json: Json) => T) => ({
  input: parse,
  result: parse,
  run: (input: T) => Promise.resolve(input),
  undo: () => Promise.resolve(),
});

const pool = new pg.Pool().on("error", () => undefined);
const secrets = (process.env.SECRETS ?? "").split(",");
const worker = new Worker({ secrets, ledger: postgres<pg.PoolClient>(pool) }).step("take", {
  input: (json) => Take.parse(json),
  result: (json) => Taken.parse(json),
  run: async ({ id, amount }, { db, key }) => ({ amount, extra: await act(db, id, amount, key) }),
  undo: ({ id }, { amount }, { db, key }) => act(db, id, -amount, key),
});
const [mixed, price] = [echo((json) => Mixed.parse(json)), echo((json) => Price.parse(json))];
worker.step("echo", {
  input: (json) => z.object({ values: z.unknown() }).parse(json),
  result: (json): unknown => json,
  run: ({ values }) => Promise.resolve(values),
  undo: () => Promise.resolve(),
});
worker.step("mixed", mixed).step("price", price);

const [kind, port, hostname] = [process.argv[2], Number(process.argv[3]), "127.0.0.1"];
if (kind === "http") createServer(worker.listener).listen(port, hostname);
if (kind === "fetch") serve({ fetch: worker.fetch, port, hostname });
if (kind === "express") {
  express().post("/", worker.listener).use(express.json()).post("/late", worker.listener).listen(port, hostname);
}
