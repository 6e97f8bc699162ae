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
        if (settled) return refusedQuery();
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

/**
 * What a method gives once the step has settled. It may have been a query or a builder's first call, so this takes any
 * further calls, and rejects whoever awaits it. A throw, or a rejection that nobody awaits, could end the process.
 */
function refusedQuery(): object {
  const failure = Promise.reject(new Error("The step has ended, and its db with it. Await every query"));
  failure.catch(() => undefined);
  const query: object = new Proxy(failure, {
    get(_, name) {
      const member: unknown = Reflect.get(failure, name);
      if (typeof member === "function") return member.bind(failure) as unknown;
      return typeof name === "string" ? () => query : member;
    },
  });
  return query;
}
