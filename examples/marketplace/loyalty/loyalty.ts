// The loyalty team's worker. It reads LOYALTY_SECRETS, PORT, and PostgreSQL's own variables, such as PGHOST.

import { createServer } from "node:http";
import { postgres, Refusal, Worker } from "@skald/client/worker";
import pg from "pg";
import { z } from "zod";

const Redeem = z.object({ buyer: z.string(), points: z.int() });
const Credit = z.object({ cents: z.int() });

const pool = new pg.Pool({ idle_in_transaction_session_timeout: 10_000 }).on("error", console.error);
const secrets = (process.env.LOYALTY_SECRETS ?? "").split(",");
const worker = new Worker({ secrets, ledger: postgres<pg.PoolClient>(pool) });

worker.step("redeem", {
  input: (json) => Redeem.parse(json),
  result: (json) => Credit.parse(json),
  async run({ buyer, points }, { db }) {
    const take = "update points set balance = balance - $2 where buyer = $1 and balance >= $2";
    if (!(await db.query(take, [buyer, points])).rowCount) throw new Refusal("too few points");
    return { cents: points };
  },
  async undo({ buyer, points }, _credit, { db }) {
    await db.query("update points set balance = balance + $2 where buyer = $1", [buyer, points]);
  },
});

createServer(worker.listener).listen(Number(process.env.PORT), "127.0.0.1");
