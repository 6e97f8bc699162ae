import { buildConnector, Pool } from "undici";
import { type Answer, madeUp, received, worthRetrying } from "./answer.js";
import { isRecord, parse } from "./json.js";

const PROBE_EVERY_MS = 1000;
/** There may be hundreds of those, and they are only a last resort. */
const PROBE_BEHIND_ROUTERS_MS = 30_000;

export interface HttpRequest {
  method: "GET" | "POST" | "PUT";
  path: string;
  headers?: Record<string, string>;
  body?: string;
}

/** The connections to one node, and what is known of its health. */
export class Node {
  readonly #url: URL;
  readonly #pool: Pool;
  /** The errors of connections that never opened, and so carried no request. */
  readonly #unopened = new WeakSet<object>();
  #avoided = false;
  #probedAt = -Infinity;
  /** When it last answered anything. */
  heardAt = -Infinity;
  /** It has said that the cluster has routers, and that it is not one. */
  behindRouters = false;

  constructor(url: URL, connectTimeoutMs: number, ca: string | undefined) {
    this.#url = url;
    const connect = buildConnector({ timeout: connectTimeoutMs, ca });
    this.#pool = new Pool(url.origin, {
      connect: (target, done) =>
        connect(target, (...outcome) => {
          if (outcome[0]) this.#unopened.add(outcome[0]);
          done(...outcome);
        }),
    });
  }

  /** Whether to send it requests. Checks its health in the background, at most once a second. */
  usable(): boolean {
    this.probe(this.behindRouters ? PROBE_BEHIND_ROUTERS_MS : PROBE_EVERY_MS);
    return !this.#avoided;
  }

  /** Checks its health in the background, unless a check began in the last `intervalMs`. */
  probe(intervalMs: number): void {
    if (performance.now() >= this.#probedAt + intervalMs) {
      this.#probedAt = performance.now();
      // Any other error is a proxy's that does not pass the probe on, and says nothing of health.
      void this.attempt({ method: "GET", path: "/health" }, PROBE_EVERY_MS).then((answer) => {
        this.#avoided = worthRetrying(answer);
        if (answer.status === 200) this.behindRouters = isRecord(answer.body) && answer.body.behindRouters === true;
      });
    }
  }

  /** Avoids it until it passes a probe, and gives the answer for a request that is given up there. */
  abandon(): Answer {
    this.#avoided = true;
    return madeUp(503, `${this.#url.origin} has fallen silent`, true);
  }

  /** Sends the request once. It never rejects. */
  async attempt(
    { method, path, headers, body }: HttpRequest,
    timeoutMs: number,
    abort = new AbortController(),
  ): Promise<Answer> {
    const timer = setTimeout(() => abort.abort(new Error("it took too long")), timeoutMs);
    try {
      path = this.#url.pathname.replace(/\/$/, "") + path;
      const response = await this.#pool.request({
        method,
        path,
        headers,
        body,
        signal: abort.signal,
        idempotent: false,
      });
      this.heardAt = performance.now();
      const seconds = String(response.headers["retry-after"]);
      const retryAfterMs = /^\d{1,6}$/.test(seconds) ? Number(seconds) * 1000 : 0;
      const json = parseIfJson(await response.body.text());
      return received(response.statusCode, json, retryAfterMs, response.headers["skald-type-hash"]);
    } catch (error) {
      this.#avoided = true;
      return madeUp(503, `${this.#url.origin} did not answer: ${String(error)}`, !this.#unopened.has(error as object));
    } finally {
      clearTimeout(timer);
    }
  }

  close(): Promise<void> {
    return this.#pool.close();
  }
}

function parseIfJson(text: string): unknown {
  try {
    return parse(text);
  } catch {
    return undefined;
  }
}
