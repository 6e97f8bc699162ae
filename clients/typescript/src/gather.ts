// Lets calls that are made together share their first attempt. See journal/wide-paths.md.

import { type Answer, madeUp, succeeded, worthRetrying } from "./answer.js";
import { MAX_BYTES, MAX_CALLS, shareOf, toJson } from "./batch.js";
import type { Call } from "./call.js";
import type { HttpRequest } from "./node.js";
import type { Transport } from "./transport.js";

/** While no more calls than this are open, each has a request of its own. */
const FEW = 32;
/** A batch is as slow as its slowest shard, so its calls wait no longer than this before they go alone. */
const PATIENCE_MS = 1000;
/** A larger call would gain little, and goes alone. */
const MAX_CALL_BYTES = MAX_BYTES / 8;

const UNANSWERED = madeUp(503, "The call's batch was not answered in time", true);

/** What a batch did for a call: it gave its `last` answer, or else the call must go alone. */
interface Share {
  last?: Answer;
  unknown: boolean;
}

const ALONE: Share = { unknown: false };

interface Gathering {
  calls: string[];
  bytes: number;
  takers: ((share: Share) => void)[];
}

/**
 * Calls that are open together have no order, so a batch adds no promise and takes none away. It is tried once. A call
 * that gets no verdict of its own there goes on alone, under the same key.
 */
export class Gatherer {
  readonly #transport: Transport;
  /** By token, since a function may give each caller another. */
  readonly #gatherings = new Map<string, Gathering>();
  #open = 0;

  constructor(transport: Transport) {
    this.#transport = transport;
  }

  /** As `Transport.send`. `alone` is the call's own request. */
  async send(call: Call<unknown>, alone: HttpRequest): Promise<Answer> {
    const began = performance.now();
    try {
      const { last, unknown } = ++this.#open > FEW ? await this.#join(call) : ALONE;
      if (last) return last;
      const own = await this.#transport.send(alone, 0, began);
      return { ...own, unknown: own.unknown || unknown };
    } finally {
      this.#open--;
    }
  }

  /** Sends what has gathered. */
  flush(): void {
    for (const [authorization, gathering] of this.#gatherings) void this.#dispatch(authorization, gathering);
  }

  #join(call: Call<unknown>): Promise<Share> | Share {
    const json = toJson(call);
    const bytes = Buffer.byteLength(json);
    const authorization = this.#transport.authorizationIfAny();
    if (bytes > MAX_CALL_BYTES || authorization === undefined) return ALONE;
    if (this.#gatherings.size === 0) setImmediate(() => this.flush());
    const gathering = this.#gatherings.get(authorization) ?? { calls: [], bytes: 0, takers: [] };
    this.#gatherings.set(authorization, gathering);
    gathering.calls.push(json);
    gathering.bytes += bytes;
    const share = new Promise<Share>((take) => gathering.takers.push(take));
    if (gathering.calls.length === MAX_CALLS || gathering.bytes > MAX_BYTES - MAX_CALL_BYTES) {
      void this.#dispatch(authorization, gathering);
    }
    return share;
  }

  async #dispatch(authorization: string, { calls, takers }: Gathering): Promise<void> {
    this.#gatherings.delete(authorization);
    let timer: NodeJS.Timeout | undefined;
    const whole = await Promise.race([
      this.#transport.once({ method: "POST", path: "/v1/batch", body: `[${calls.join()}]` }, authorization),
      new Promise<Answer>((resolve) => (timer = setTimeout(resolve, PATIENCE_MS, UNANSWERED))),
    ]);
    clearTimeout(timer);
    takers.forEach((take, index) => {
      const share = shareOf(whole, index, takers.length);
      const isOwn = succeeded(whole) && share.fromSkald && !worthRetrying(share);
      take({ last: isOwn ? share : undefined, unknown: share.unknown });
    });
  }
}
