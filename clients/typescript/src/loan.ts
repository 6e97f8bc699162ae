// Code can outlive its step, as the other branches of a `Promise.all` do when one throws. On a pooled connection, its
// statements would then commit by themselves, or with another call's.

/** Gives `step` a view of `db` whose methods reject once the step has settled. */
export async function lend<Db, T>(db: Db, step: (db: Db) => Promise<T>): Promise<T> {
  let settled = false;
  const view = (target: object): object =>
    new Proxy(target, {
      get(_, name) {
        const member: unknown = Reflect.get(target, name);
        return typeof member === "function" && name !== "constructor" ? view(member) : member;
      },
      apply(method, self: unknown, values) {
        if (settled) return Promise.reject(new Error("The step has ended, and its db with it. Await every query"));
        return Reflect.apply(method as () => unknown, self === lent ? db : self, values) as unknown;
      },
    });
  const lent = Object(db) === db ? (view(db as object) as Db) : db;
  try {
    return await step(lent);
  } finally {
    settled = true;
  }
}
