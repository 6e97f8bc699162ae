/** What a worker has recorded under a key. `status` is 200 for applied, and 422 for refused. */
export interface Entry {
  request: string;
  status: number;
  answer: string;
}

/** Keeps each call's answer in the transaction that has its effect. All of a service's workers must share it. */
export interface Ledger<Db> {
  /**
   * Commits durably if `work` resolves, and rolls back if it rejects. It resolves only if it has committed.
   * The worker ends `db`'s own methods with the step. Any connection that lies deeper in `db` must end with this.
   */
  transaction<T>(work: (db: Db) => Promise<T>): Promise<T>;
  find(db: Db, key: string): Promise<Entry | undefined>;
  /** It or the commit must fail if another transaction adds that key, or has added it. */
  add(db: Db, key: string, entry: Entry): Promise<void>;
}

/** What the ledger needs of a `PoolClient` of the package `pg`. */
export interface PostgresClient {
  query(sql: string, values?: unknown[]): Promise<{ rows: unknown[]; command: string }>;
  on(event: "error", listener: () => void): unknown;
  off(event: "error", listener: () => void): unknown;
  release(destroy?: boolean): void;
}

/** A ledger in the table `skald_calls`. Call it as `postgres<pg.PoolClient>(pool)`. */
export function postgres<Db extends PostgresClient>(pool: { connect(): Promise<Db> }): Ledger<Db> {
  return {
    async transaction(work) {
      const db = await pool.connect();
      let broken = false;
      const breaks = () => void (broken = true);
      db.on("error", breaks); // With no listener, a connection that is lost between queries ends the process.
      try {
        await db.query("begin");
        const result = await work(db);
        // PostgreSQL answers the commit of a failed transaction with ROLLBACK, and no error.
        const { command } = await db.query("commit");
        if (command !== "COMMIT") throw new Error("A statement has failed, so the transaction is rolled back");
        return result;
      } catch (failure) {
        await db.query("rollback").catch(breaks);
        throw failure;
      } finally {
        db.off("error", breaks);
        db.release(broken);
      }
    },
    async find(db, key) {
      const { rows } = await db.query("select request, status, answer from skald_calls where key = $1", [key]);
      return rows[0] as Entry | undefined;
    },
    async add(db, key, { request, status, answer }) {
      // Naming the conflict makes it fail on a table whose key is not unique, where every attempt would commit.
      const sql = `insert into skald_calls (key, request, status, answer) values ($1, $2, $3, $4)
        on conflict (key) do nothing returning key`;
      const { rows } = await db.query(sql, [key, request, status, answer]);
      if (rows.length === 0) throw new Error("Another attempt has answered first, so this one is rolled back");
    },
  };
}
