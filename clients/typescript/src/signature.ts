// Checks a request's signature, as the Standard Webhooks specification describes it.

import { createHmac, timingSafeEqual } from "node:crypto";

const TOLERANCE_SECONDS = 300;
const SECRET = /^(?:whsec_)?([A-Za-z0-9+/]{32,}={0,2})$/;

export type Header = (name: string) => string;

export class Signatures {
  readonly #keys: Buffer[];

  constructor(secrets: readonly string[]) {
    this.#keys = secrets.flatMap((secret) => SECRET.exec(secret)?.[1] ?? []).map((key) => Buffer.from(key, "base64"));
    if (secrets.length === 0 || this.#keys.length < secrets.length) {
      throw new RangeError("Each secret must be at least 24 bytes in Base64. Make one with: openssl rand -base64 32");
    }
  }

  /** Why the request is not believed, or undefined. */
  objection(header: Header, body: Uint8Array): string | undefined {
    const [id, seconds] = [header("webhook-id"), header("webhook-timestamp")];
    const given = header("webhook-signature")
      .split(" ")
      .map((each) => Buffer.from(each));
    const signed = this.#keys.some((key) => {
      const hmac = createHmac("sha256", key).update(`${id}.${seconds}.`).update(body);
      const right = Buffer.from(`v1,${hmac.digest("base64")}`);
      return given.some((each) => each.length === right.length && timingSafeEqual(each, right));
    });
    if (!signed || !id || !/^\d{1,12}$/.test(seconds)) return "none of its secrets made the signature";
    if (Math.abs(Number(seconds) - Date.now() / 1000) <= TOLERANCE_SECONDS) return undefined;
    return "the signature is dated over five minutes from its clock";
  }
}
