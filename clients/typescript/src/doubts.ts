import { createHash } from "node:crypto";
import { type Answer, detailOf, says, shownStatus } from "./answer.js";
import { SkaldError } from "./errors.js";

const BITS = 1 << 23;

/** A node gives these only once it has looked for an earlier try. */
const AFTER_LOOKING = [400, 404, 413, 500];

/**
 * Remembers the writes whose outcome a caller was not told. When the caller repeats one and the repeat fails without
 * effect, the first try may still have had one.
 *
 * It keeps a bit for each hash, so its memory is bounded and it forgets nothing. Another write with the same hash is
 * at worst called unknown when it had no effect.
 */
export class Doubts {
  readonly #bits = Buffer.alloc(BITS / 8);

  /** The error of a write. `identity` is equal for all its repeats. If it is `chosen`, other processes may use it. */
  failure(identity: string, last: Answer, idempotencyKey = "", chosen = true): SkaldError {
    const bit = createHash("sha256").update(identity).digest().readUInt32BE() % BITS;
    const [byte, mask] = [this.#bits.readUInt8(bit >> 3), 1 << (bit & 7)];
    // A conflict or a refusal rests on what is stored, so it is true of every try.
    const settles = says(last, 409) || says(last, 422);
    const unchecked = chosen && !AFTER_LOOKING.some((status) => says(last, status));
    const unknown = says(last, 410) || (!settles && (last.unknown || unchecked || (byte & mask) !== 0));
    if (unknown) this.#bits.writeUInt8(byte | mask, bit >> 3);
    return new SkaldError(detailOf(last), shownStatus(last), unknown, idempotencyKey);
  }
}

/** The error of a read, which has no effect whatever became of it. */
export function failureOfRead(last: Answer): SkaldError {
  return new SkaldError(detailOf(last), shownStatus(last), false);
}
