import { createServer } from "node:http";
import knex from "knex";
import { Refusal, Worker } from "./dist/worker.js";

const database = knex({ client: "pg", connection: {} });
const ledger = {
  transaction: (work) => database.transaction(work),
  find: (db, key) => db("skald_calls").where({ key }).first("request", "status", "answer"),
  add: async (db, key, entry) => void (await db("skald_calls").insert({ key, ...entry })),
};

async function take(db, item) {
  const { units } = await db("stock").where({ item }).first();
  if (units < 1) throw new Refusal(`${item} is sold out`);
  await db("stock").where({ item }).decrement("units");
}

const worker = new Worker({ secrets: [process.env.SECRET], ledger }).step("reserve", {
  input: (json) => json,
  result: (json) => json,
  async run({ items }, { db }) {
    if (process.env.CONTROL) for (const item of items) await take(db, item);
    else await Promise.all(items.map((item) => take(db, item)));
  },
  undo: async ({ items }, _, { db }) => await db("stock").whereIn("item", items).increment("units"),
});
createServer(worker.listener).listen(Number(process.env.PORT), "127.0.0.1");
