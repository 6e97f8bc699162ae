import { randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { type Answer, madeUp, worthRetrying } from "./answer.js";
import { type HttpRequest, Node } from "./node.js";
import { pathHeader } from "./request.js";
import { SilenceWatch, TICK_MS } from "./silence.js";

export interface ClientOptions {
  /** The URLs of some nodes, or of a load balancer. */
  nodes: readonly string[];
  /** A function is asked before each attempt, so that the token can be replaced. */
  token: string | (() => string);
  /** How long a request is retried: 30 s by default. An attempt that is under way then may finish. */
  timeoutMs?: number;
  /** How long a node may take before another is tried: 6 s by default. */
  attemptTimeoutMs?: number;
  /** The certificates to trust for `https` URLs, in PEM, in place of Node's own. */
  ca?: string;
  /** Allows `http` URLs beyond loopback, though the token then travels in the clear. */
  overPlainHttp?: boolean;
}

const LOOPBACK = /^(?:localhost|127(?:\.\d+){3}|\[::1\])$/;
const DAY_MS = 86_400_000;

/** A wait that doubles with `failures`, up to a second. */
export function backoffMs(failures: number): number {
  return (Math.min(1000, 20 * 2 ** failures) * (1 + Math.random())) / 2;
}

/** Sends requests to a cluster, and repeats them on other nodes until they are settled. */
export class Transport {
  readonly #nodes: Node[];
  readonly #token: () => string;
  readonly #timeoutMs: number;
  readonly #attemptTimeoutMs: number;
  #turn: number;
  #closed = false;

  constructor({ nodes, token, timeoutMs = 30_000, attemptTimeoutMs = 6000, ca, overPlainHttp }: ClientOptions) {
    if (nodes.length === 0) throw new RangeError("Give the URL of at least one node");
    if (![timeoutMs, attemptTimeoutMs].every((ms) => ms > 0 && ms <= DAY_MS)) {
      throw new RangeError("A time-out must be positive, and at most a day");
    }
    this.#nodes = nodes.map((node) => new Node(checkUrl(node, overPlainHttp), attemptTimeoutMs / 2, ca));
    this.#token = typeof token === "function" ? token : () => token;
    this.#timeoutMs = timeoutMs;
    this.#attemptTimeoutMs = attemptTimeoutMs;
    this.#turn = randomInt(nodes.length);
    this.#authorization();
  }

  /**
   * Sends a request that is safe to repeat, which a node may hold for `holdMs`. Gives the last answer, whose `unknown`
   * covers every attempt. Its time counts from `began`.
   */
  async send(request: HttpRequest, holdMs = 0, began = performance.now()): Promise<Answer> {
    let unknown = false;
    const last = await this.repeat(
      async (attempt) => {
        const answer = await attempt(request);
        unknown ||= answer.unknown;
        return answer;
      },
      holdMs,
      began,
    );
    return { ...last, unknown };
  }

  /** Makes one attempt, with a token from {@link authorizationIfAny}. */
  once(request: HttpRequest, authorization: string): Promise<Answer> {
    return this.#attempt(this.#pick(), request, 0, authorization);
  }

  /** Whether it is too late to repeat a request that was first made then. */
  isOver(began: number): boolean {
    return performance.now() > began + this.#timeoutMs;
  }

  /** The header for the present caller's token, or undefined if an attempt would fail to get it. */
  authorizationIfAny(): string | undefined {
    try {
      return this.#authorization();
    } catch {
      return undefined;
    }
  }

  /** Runs `round` on one node after another, until its answer is not worth retrying or the time is up. */
  async repeat(
    round: (attempt: (request: HttpRequest) => Promise<Answer>) => Promise<Answer>,
    holdMs = 0,
    began = performance.now(),
  ): Promise<Answer> {
    const deadline = began + this.#timeoutMs + holdMs;
    for (let failures = 0, node = this.#pick(); ; failures++, node = this.#pick(node)) {
      const answer = await round((request) => this.#attempt(node, request, holdMs));
      const waitMs = answer.retryAfterMs + backoffMs(failures);
      if (!worthRetrying(answer) || performance.now() + waitMs > deadline) return answer;
      await sleep(waitMs);
    }
  }

  async close(): Promise<void> {
    if (this.#closed) return;
    this.#closed = true;
    await Promise.all(this.#nodes.map((node) => node.close()));
  }

  #pick(failed?: Node): Node {
    if (this.#nodes.length === 1) return this.#nodes[0]!;
    const others = this.#nodes.filter((node) => node !== failed);
    const usable = others.filter((node) => node.usable());
    const inFront = usable.filter((node) => !node.behindRouters);
    const choices = [inFront, usable].find((nodes) => nodes.length > 0) ?? others;
    return choices[this.#turn++ % choices.length]!;
  }

  async #attempt(node: Node, request: HttpRequest, holdMs: number, authorization?: string): Promise<Answer> {
    if (this.#closed) return madeUp(400, "The client is closed", false);
    try {
      authorization ??= this.#authorization();
    } catch (error) {
      // Thrown as it is, this would hide the doubt about earlier attempts.
      return madeUp(400, `The request could not be made: ${String(error)}`, false);
    }
    const headers = {
      ...request.headers,
      ...pathHeader(request.path),
      authorization,
      "content-type": "application/json",
    };
    const abort = new AbortController();
    const answer = node.attempt({ ...request, headers }, this.#attemptTimeoutMs + holdMs, abort);
    return this.#nodes.length === 1 ? answer : this.#unlessSilent(node, answer, abort);
  }

  #unlessSilent(node: Node, answer: Promise<Answer>, abort: AbortController): Promise<Answer> {
    const watch = new SilenceWatch(node, this.#nodes);
    let timer: NodeJS.Timeout | undefined;
    const abandoned = new Promise<Answer>((resolve) => {
      timer = setInterval(() => {
        if (!watch.tick()) return;
        resolve(node.abandon());
        abort.abort();
      }, TICK_MS);
    });
    return Promise.race([answer, abandoned]).finally(() => clearInterval(timer));
  }

  #authorization(): string {
    const token: unknown = this.#token();
    if (typeof token !== "string" || !/^[!-~]+$/.test(token)) {
      throw new RangeError("A token must be printable ASCII, with no spaces");
    }
    return `Bearer ${token}`;
  }
}

function checkUrl(text: string, overPlainHttp = false): URL {
  const url = new URL(text);
  if (url.protocol === "https:" || (url.protocol === "http:" && (overPlainHttp || LOOPBACK.test(url.hostname)))) {
    return url;
  }
  throw new RangeError("A node's URL must be https, or http on loopback. On a private network, set overPlainHttp");
}
