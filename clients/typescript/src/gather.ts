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
/** Each takes a connection, so further calls that would leave their batches wait, and may yet be answered there. */
const MOST_ALONE = 256;

/** What a batch did for a call: it gave its `last` answer, or else the call must go alone. */
interface Share {
  last?: Answer;
  unknown: boolean;
}

/** A call in a batch. It is `unknown` until the batch has ended. */
interface Rider {
  readonly began: number;
  readonly take: (share: Share) => void;
  unknown: boolean;
  released: boolean;
}

interface Gathering {
  calls: string[];
  bytes: number;
  riders: Rider[];
}

/**
 * Calls that are open together have no order, so a batch adds no promise and takes none away. It is tried once. A call
 * that gets no verdict of its own there goes on alone, under the same key.
 */
export class Gatherer {
  readonly #transport: Transport;
  /** By token, since a function may give each caller another. */
  readonly #gatherings = new Map<string, Gathering>();
  readonly #waiting = new Set<Rider>();
  /** It never reaches the end. A new iterator would first pass over all that have been deleted. */
  readonly #turns = this.#waiting.values();
  #open = 0;
  #alone = 0;

  constructor(transport: Transport) {
    this.#transport = transport;
  }

  /** As `Transport.send`. `alone` is the call's own request. */
  async send(call: Call<unknown>, alone: HttpRequest): Promise<Answer> {
    const began = performance.now();
    try {
      const joined = ++this.#open > FEW ? this.#join(call, began) : undefined;
      if (!joined) return await this.#transport.send(alone, 0, began);
      const { last, unknown } = await joined;
      if (last) return last;
      const own = await this.#transport.send(alone, 0, began).finally(() => this.#passOn());
      return { ...own, unknown: own.unknown || unknown };
    } finally {
      this.#open--;
    }
  }

  /** Sends what has gathered. */
  flush(): void {
    for (const [authorization, gathering] of this.#gatherings) void this.#dispatch(authorization, gathering);
  }

  #join(call: Call<unknown>, began: number): Promise<Share> | undefined {
    const json = toJson(call);
    const bytes = Buffer.byteLength(json);
    const authorization = this.#transport.authorizationIfAny();
    if (bytes > MAX_CALL_BYTES || authorization === undefined) return undefined;
    if (this.#gatherings.size === 0) setImmediate(() => this.flush());
    const gathering = this.#gatherings.get(authorization) ?? { calls: [], bytes: 0, riders: [] };
    this.#gatherings.set(authorization, gathering);
    gathering.calls.push(json);
    gathering.bytes += bytes;
    const share = new Promise<Share>((take) => gathering.riders.push({ began, take, unknown: true, released: false }));
    if (gathering.calls.length === MAX_CALLS || gathering.bytes > MAX_BYTES - MAX_CALL_BYTES) {
      void this.#dispatch(authorization, gathering);
    }
    return share;
  }

  async #dispatch(authorization: string, { calls, riders }: Gathering): Promise<void> {
    this.#gatherings.delete(authorization);
    const timer = setTimeout(() => this.#sendAlone(riders), PATIENCE_MS);
    const request: HttpRequest = { method: "POST", path: "/v1/batch", body: `[${calls.join()}]` };
    const whole = await this.#transport.once(request, authorization);
    clearTimeout(timer);
    riders.forEach((rider, index) => {
      const share = shareOf(whole, index, riders.length);
      rider.unknown = share.unknown;
      if (succeeded(whole) && share.fromSkald && !worthRetrying(share)) this.#release(rider, share);
    });
    this.#sendAlone(riders);
  }

  #sendAlone(riders: Rider[]): void {
    for (const rider of riders.filter((each) => !each.released)) {
      if (this.#alone < MOST_ALONE) this.#release(rider);
      else this.#waiting.add(rider);
    }
  }

  /** Gives a place that has come free to the call that has waited longest, and still has time. */
  #passOn(): void {
    this.#alone--;
    while (this.#waiting.size > 0) {
      const rider = this.#turns.next().value!;
      if (!this.#transport.isOver(rider.began)) return this.#release(rider);
      this.#release(rider, madeUp(503, "The client had too many calls open to repeat this one in time", rider.unknown));
    }
  }

  /** With no `last` answer, the call goes alone. */
  #release(rider: Rider, last?: Answer): void {
    if (rider.released) return;
    rider.released = true;
    this.#waiting.delete(rider);
    if (!last) this.#alone++;
    rider.take({ last, unknown: rider.unknown });
  }
}
