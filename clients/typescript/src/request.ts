// The parts of a request. Each is checked before anything is sent.

import { isSpanContextValid, trace, TraceFlags } from "@opentelemetry/api";
import { stringify } from "./json.js";

const MAX_KEY_BYTES = 512;
const MAX_BODY_BYTES = 1 << 20;

export function pathOf(kind: "objects" | "sagas" | "indexes" | "watch-tokens", type: string, key: string): string {
  if (typeof key !== "string" || !key || Buffer.byteLength(key) > MAX_KEY_BYTES || !key.isWellFormed()) {
    throw new RangeError(`A key or an id must have 1 to ${MAX_KEY_BYTES} bytes of valid Unicode`);
  }
  // A proxy would resolve a segment of one or two dots.
  return `/v1/${kind}/${type}/${/^\.\.?$/.test(key) ? key.replaceAll(".", "%2E") : encodeURIComponent(key)}`;
}

/** Lets the node refuse a path that a proxy has decoded, which could make it another key's. */
export function pathHeader(target: string): Record<string, string> {
  const path = target.split("?", 1)[0]!;
  return path.includes("%") ? { "skald-path": path } : {};
}

export function bodyOf(value: unknown): string {
  const json = stringify(value);
  if (Buffer.byteLength(json) > MAX_BODY_BYTES)
    throw new RangeError(`A message may have ${MAX_BODY_BYTES} bytes of JSON`);
  return json;
}

/** The W3C headers of the active OpenTelemetry span, if it is sampled. */
export function currentTrace(): Record<string, string> {
  const span = trace.getActiveSpan()?.spanContext();
  if (!span || !isSpanContextValid(span) || !(span.traceFlags & TraceFlags.SAMPLED)) return {};
  const tracestate = span.traceState?.serialize();
  return { traceparent: `00-${span.traceId}-${span.spanId}-01`, ...(tracestate && { tracestate }) };
}
