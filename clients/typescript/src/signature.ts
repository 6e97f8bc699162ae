// Checks a request's signature, as the Standard Webhooks specification describes it, and signs its answer.

import { createHmac, timingSafeEqual } from "node:crypto";

const TOLERANCE_SECONDS = 300;
const SECRET = /^(?:whsec_)?([A-Za-z0-9+/]{32,}={0,2})$/;

export type Header = (name: string) => string;

/** Signs the answer to one request. */
export type Signer = (status: number, answer: string) => string;

const signature = (key: Buffer, prefix: string, body: Uint8Array | string) =>
  `v1,${createHmac("sha256", key).update(prefix).update(body).digest("base64")}`;

export class Signatures {
  readonly #keys: Buffer[];

  constructor(secrets: readonly string[]) {
    this.#keys = secrets.flatMap((secret) => SECRET.exec(secret)?.[1] ?? []).map((key) => Buffer.from(key, "base64"));
    if (secrets.length === 0 || this.#keys.length < secrets.length) {
      throw new RangeError("Each secret must be at least 24 bytes in Base64. Make one with: openssl rand -base64 32");
    }
  }

  /** Why the request is not believed, or else what signs its answer with the same secret. */
  check(header: Header, body: Uint8Array): string | Signer {
    const [id, seconds] = [header("webhook-id"), header("webhook-timestamp")];
    const given = header("webhook-signature")
      .split(" ")
      .map((each) => Buffer.from(each));
    const key = this.#keys.find((key) => {
      const right = Buffer.from(signature(key, `${id}.${seconds}.`, body));
      return given.some((each) => each.length === right.length && timingSafeEqual(each, right));
    });
    if (!key || !id || !/^\d{1,12}$/.test(seconds)) return "none of its secrets made the signature";
    if (Math.abs(Number(seconds) - Date.now() / 1000) > TOLERANCE_SECONDS) {
      return "the signature is dated over five minutes from its clock";
    }
    return (status, answer) => signature(key, `${header("webhook-signature")}.${status}.`, answer);
  }
}
