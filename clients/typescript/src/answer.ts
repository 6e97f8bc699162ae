// What came of one attempt, and what that says of the request's effect.

import { isRecord } from "./json.js";

export interface Answer {
  status: number;
  body: unknown;
  /** Whether Skald itself gave it, and not a proxy or this client. */
  fromSkald: boolean;
  /** Whether the attempt may have had an effect that this answer doesn't report. */
  unknown: boolean;
  retryAfterMs: number;
  typeHash: string;
}

/** The titles of Skald's errors, by which they are told from a proxy's. */
const TITLES: Record<number, string> = {
  401: "Not authenticated",
  403: "Not allowed",
  404: "Not found",
  405: "Method not allowed",
  409: "Conflict",
  410: "Gone",
  412: "Out of order",
  413: "Too large",
  422: "Refused",
  429: "Too busy; nothing was done",
  500: "Failed; nothing was done",
  503: "Outcome unknown; repeat the request",
};

/** The statuses that say something about an object or a saga, which only Skald can know. */
const VERDICTS = [404, 409, 410, 412, 422];

/** `body` is undefined if it was not JSON. */
export function received(status: number, body: unknown, retryAfterMs: number, typeHash: unknown): Answer {
  if (succeeded({ status }) ? body !== undefined : isProblem(body, status)) {
    const hash = typeof typeHash === "string" ? typeHash : "";
    return { status, body, fromSkald: true, unknown: status > 500, retryAfterMs, typeHash: hash };
  }
  const turnedAway = status >= 300 && status < 500;
  const detail = `The server answered ${status}, but not as a Skald node does`;
  return { ...madeUp(turnedAway ? status : 502, detail, true), retryAfterMs };
}

export function madeUp(status: number, detail: string, unknown: boolean): Answer {
  return { status, body: { detail }, fromSkald: false, unknown, retryAfterMs: 0, typeHash: "" };
}

function isProblem(body: unknown, status: number): boolean {
  return (
    isRecord(body) &&
    Object.keys(body).length === 3 &&
    body.status === status &&
    body.title === (TITLES[status] ?? "Bad request") &&
    typeof body.detail === "string"
  );
}

export const succeeded = ({ status }: { status: number }) => status >= 200 && status < 300;
export const says = (answer: Answer, verdict: number) => answer.fromSkald && answer.status === verdict;
export const worthRetrying = (answer: Answer) => [408, 429, 502, 503].includes(answer.status);
export const detailOf = (failure: Answer) => (failure.body as { detail: string }).detail;

/** A caller would take a proxy's 404 to mean that there is no such saga. */
export const shownStatus = ({ status, fromSkald }: Answer) => (!fromSkald && VERDICTS.includes(status) ? 502 : status);
