// Runs sagas' steps for a Skald application. Import it as @skald/client/worker.

import type { IncomingMessage, ServerResponse } from "node:http";
import type { Ledger } from "./ledger.js";
import { type Header, Signatures } from "./signature.js";
import { type Answer, saying, type Step, Steps, Unfit } from "./steps.js";

export { Refusal } from "./errors.js";
export { Decimal, type Json } from "./json.js";
export { type Entry, type Ledger, postgres, type PostgresClient } from "./ledger.js";
export type { Context, Step } from "./steps.js";

const MOST_BODY_BYTES = 4 << 20;

export interface WorkerOptions<Db> {
  /** Any of them may sign a request. Give two while the secret is being changed. */
  secrets: readonly string[];
  ledger: Ledger<Db>;
  /** Is told why a signed request has failed. The default is `console.error`. */
  onError?: (failure: unknown, key: string) => void;
}

type Reply = Answer & { signature?: string };

type Chunks = AsyncIterable<Uint8Array> | Iterable<Uint8Array>;

export class Worker<Db> {
  readonly #signatures: Signatures;
  readonly #steps: Steps<Db>;
  readonly #onError: (failure: unknown, key: string) => void;

  constructor({ secrets, ledger, onError }: WorkerOptions<Db>) {
    this.#signatures = new Signatures(secrets);
    this.#steps = new Steps(ledger);
    this.#onError = onError ?? ((failure, key) => console.error("The call %s failed:", key, failure));
  }

  step<Input, Result>(name: string, step: Step<Db, Input, Result>): this {
    this.#steps.add(name, step);
    return this;
  }

  /** A handler for `node:http` and Express. Put it before any middleware that reads the body. */
  readonly listener = (request: IncomingMessage, response: ServerResponse): void => {
    const header = (name: string) => String(request.headers[name] ?? "");
    const answering: Promise<Reply> = request.readableEnded
      ? Promise.resolve(saying(500, "a middleware has read the body, so put the worker before it"))
      : this.#answer(header, request.iterator({ destroyOnReturn: false }));
    void answering.then((reply) => {
      request.resume();
      if (!response.headersSent) response.writeHead(reply.status, headers(reply)).end(reply.answer);
    });
  };

  /** A handler for servers that take a `Request`, such as Hono and Next.js. */
  readonly fetch = async (request: Request): Promise<Response> => {
    const reply = await this.#answer((name) => request.headers.get(name) ?? "", request.body ?? []);
    return new Response(reply.answer, { status: reply.status, headers: headers(reply) });
  };

  async #answer(header: Header, chunks: Chunks): Promise<Reply> {
    const body = await whole(chunks).catch(() => saying(400, "the body was cut short"));
    if ("status" in body) return body;
    const sign = this.#signatures.check(header, body);
    if (typeof sign === "string") return saying(401, sign);
    const key = header("webhook-id");
    try {
      const { status, answer } = await this.#steps.answer(key, body.toString());
      return { status, answer, signature: sign(status, answer) };
    } catch (failure) {
      this.#onError(failure, key);
      // Any other message could hold the team's data.
      return failure instanceof Unfit ? saying(failure.status, failure.message) : saying(500, "see its log");
    }
  }
}

async function whole(chunks: Chunks): Promise<Buffer | Answer> {
  const parts: Uint8Array[] = [];
  let size = 0;
  for await (const chunk of chunks) {
    size += chunk.length;
    if (size > MOST_BODY_BYTES) return saying(413, "the body is over 4 MiB");
    parts.push(chunk);
  }
  return Buffer.concat(parts);
}

const headers = ({ status, signature }: Reply) => ({
  "content-type": "application/json",
  "skald-outcome": status === 200 ? "applied" : status === 422 ? "refused" : "failed",
  ...(signature && { "skald-signature": signature }),
});
