// The worker under test, behind the kind of server that its argument names. workers.py explains `act`.

import { createServer } from "node:http";
import { serve } from "@hono/node-server";
import { postgres, Refusal, Worker } from "@skald/client/worker";
import express from "express";
import pg from "pg";
import { z } from "zod";

const Long = z.union([z.int(), z.bigint()]).transform(BigInt);
const Take = z.object({ id: z.string(), amount: Long });
const Taken = z.object({ amount: Long, extra: z.string() });

async function act(db: pg.PoolClient, id: string, amount: bigint, key: string): Promise<string> {
  const { rows } = await db.query<{ act: string }>("select act($1, $2, $3)", [id, amount, key]);
  const mood = rows[0].act;
  if (mood === "refuse") throw new Refusal("sold out \u{1F39F}");
  if (mood === "throw") throw new Error("a private detail");
  if (mood === "swallow") await db.query("select 1 / 0").catch(() => undefined);
  return mood === "huge" ? "x".repeat(70_000) : "";
}

const pool = new pg.Pool().on("error", () => undefined);
const secrets = (process.env.SECRETS ?? "").split(",");
const worker = new Worker({ secrets, ledger: postgres<pg.PoolClient>(pool) }).step("take", {
  input: (json) => Take.parse(json),
  result: (json) => Taken.parse(json),
  run: async ({ id, amount }, { db, key }) => ({ amount, extra: await act(db, id, amount, key) }),
  undo: ({ id }, { amount }, { db, key }) => act(db, id, -amount, key),
});

const [kind, port, hostname] = [process.argv[2], Number(process.argv[3]), "127.0.0.1"];
if (kind === "http") createServer(worker.listener).listen(port, hostname);
if (kind === "fetch") serve({ fetch: worker.fetch, port, hostname });
if (kind === "express") {
  express().post("/", worker.listener).use(express.json()).post("/late", worker.listener).listen(port, hostname);
}
