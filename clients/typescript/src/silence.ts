import type { Node } from "./node.js";

export const TICK_MS = 200;

/**
 * Watches a node that has a request open, since a host that loses power closes no connection. After one quiet tick the
 * node is probed, and after two another is. It is silent once only others have answered. Time is counted in ticks, so
 * that a client that was paused itself blames nobody.
 */
export class SilenceWatch {
  readonly #node: Node;
  readonly #others: Node[];
  #heard: number;
  #quietTicks = 0;
  #suspectedAt = 0;

  constructor(node: Node, all: readonly Node[]) {
    this.#node = node;
    this.#others = all.filter((other) => other !== node);
    this.#heard = node.heardAt;
  }

  /** Whether to give the request up. */
  tick(): boolean {
    this.#quietTicks = this.#node.heardAt === this.#heard ? this.#quietTicks + 1 : 0;
    this.#heard = this.#node.heardAt;
    if (this.#quietTicks <= 2) this.#suspectedAt = performance.now();
    else if (this.#others.some((other) => other.heardAt > this.#suspectedAt)) return true;
    if (this.#quietTicks >= 1) this.#node.probe(TICK_MS);
    if (this.#quietTicks >= 2) this.#others[this.#quietTicks % this.#others.length]!.probe(TICK_MS);
    return false;
  }
}
