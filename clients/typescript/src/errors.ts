/** The handler said no. This is final: a repeat under the same key is refused too. */
export class Refusal extends Error {
  override readonly name = "Refusal";
}

/** The request succeeded, but its answer is from a build whose types differ from the generated ones. */
export class UnreadableAnswer extends Error {
  override readonly name = "UnreadableAnswer";

  constructor(reason: string) {
    super(`The request succeeded, but its answer ${reason}. Generate the types again`);
  }
}

/** A request that failed, other than by a {@link Refusal}. */
export class SkaldError extends Error {
  override readonly name = "SkaldError";

  constructor(
    detail: string,
    /** The last HTTP status. It is 503 if no node answered. */
    readonly status: number,
    /** Whether the request may have taken effect, or may yet. If not, it certainly had none. */
    readonly outcomeUnknown: boolean,
    /** The key under which a call can safely be repeated. Empty for reads and sagas. */
    readonly idempotencyKey = "",
  ) {
    const under = idempotencyKey && ` with the idempotency key ${idempotencyKey}`;
    super(outcomeUnknown && status !== 410 ? `${detail} (the outcome is unknown: repeat the request${under})` : detail);
  }

  /** Whether the id or key was used too long ago for its outcome to be kept. No repeat will tell more. */
  get alreadyRan(): boolean {
    return this.status === 410 && this.outcomeUnknown;
  }
}
