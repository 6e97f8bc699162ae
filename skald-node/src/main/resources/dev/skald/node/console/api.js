// Requests to the node that served this page.

const TOKEN = "skald.token";

export const session = {
  token: () => sessionStorage.getItem(TOKEN),
  begin: (token) => sessionStorage.setItem(TOKEN, token),
  end: () => sessionStorage.removeItem(TOKEN),
};

let scopes = [];

/** Learns what the token may do, so that the console offers nothing else. */
export async function loadScopes() {
  ({ scopes } = await request("GET", ["token"]));
}

export const may = (verb, type) => ["admin", verb, `${verb}:*`, `${verb}:${type}`].some((scope) => scopes.includes(scope));

/** Keeps the digits of a number that a double would round, such as a large amount of money. */
function exactly(key, value, context) {
  const rounded = typeof value === "number" && context?.source.replace(/\D/g, "").length > 15;
  // @ts-expect-error TypeScript's library does not have rawJSON yet.
  return rounded && !key.endsWith("Millis") ? JSON.rawJSON(context.source) : value;
}

function failure(method, status, detail) {
  const unknown = method !== "GET" && (status === 0 || status > 500);
  const doubt = unknown ? " The outcome is unknown: it may have been recorded all the same." : "";
  return Object.assign(new Error(detail + doubt), { status, unknown });
}

/**
 * Gives the body of a 2xx answer, or throws an Error whose `status` is 0 if none came, and whose
 * `unknown` says whether the request may have taken effect.
 */
export async function request(method, segments, query = {}, sent = undefined, headers = {}) {
  const path = segments.map(encodeURIComponent).join("/");
  const pairs = Object.entries(query).flatMap(([name, values]) => [values].flat().map((value) => [name, value]));
  const search = new URLSearchParams(pairs.filter(([, value]) => value));
  let response, body;
  try {
    response = await fetch(`/v1/${path}${search.size ? `?${search}` : ""}`, {
      method,
      body: sent,
      headers: { ...headers, Authorization: `Bearer ${session.token()}`, "Skald-Path": `/v1/${path}` },
      cache: "no-store",
      signal: AbortSignal.timeout(10_000),
    });
    body = JSON.parse(await response.text(), exactly);
  } catch {
    throw failure(method, 0, "This node does not answer.");
  }
  if (response.ok) return body;
  // An error in another form is a proxy's, which can't know what became of the request.
  throw body?.status === response.status && body.title && body.detail
    ? failure(method, response.status, body.detail)
    : failure(method, 502, `Something other than a node answered ${response.status}.`);
}

/** A header for a request that must take effect once, though the browser may send it twice. */
export const newIdempotencyKey = () => ({ "Idempotency-Key": crypto.getRandomValues(new Uint32Array(4)).join("-") });

/** Joins pages, which may be short or empty before the end, until there are `limit` rows. */
export async function list(segments, field, limit, cursor, query = {}, mostRequests = Infinity) {
  const joined = { rows: [], unavailable: new Set(), next: cursor };
  do {
    const wanted = Math.min(1000, limit - joined.rows.length);
    const page = await request("GET", segments, { ...query, cursor: joined.next, limit: wanted });
    joined.rows.push(...page[field]);
    page.unavailable?.forEach((shard) => joined.unavailable.add(shard));
    joined.next = page.next;
  } while (joined.next && joined.rows.length < limit && --mostRequests > 0);
  return joined;
}
