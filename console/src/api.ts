import { addressedTenant } from "./place";
import type { Definition, Found, Statistics } from "./replies";

/** timeout is longer than a node takes to give up on a shard, so its own answer comes first. */
const timeout = 20_000;
const uploadTimeout = 300_000;

/** A Problem is a call that failed. Its status is zero if no reply came. */
export class Problem extends Error {
  constructor(
    readonly status: number,
    detail: string,
  ) {
    super(detail);
  }
}

/**
 * outcomeUnknown says that a write which failed like this may take effect all the same. Even a node's 503 does not rule that
 * out, because a browser whose connection is dropped repeats the request by itself, and shows the page only the last reply.
 */
export const outcomeUnknown = (error: unknown) => error instanceof Problem && (error.status === 0 || error.status >= 500);

export const isMissing = (error: unknown) => error instanceof Problem && error.status === 404;

/** unlessMissing is for catch. It passes on every failure but a 404. */
export const unlessMissing = (error: unknown) => (isMissing(error) ? undefined : Promise.reject(error));

/** parseJSON keeps the digits of numbers that a float would round, such as a variable's 64-bit id. */
export function parseJSON(text: string) {
  return JSON.parse(text, (_, value, context?: { source: string }) =>
    typeof value === "number" && context && JSON.rawJSON && String(value) !== context.source
      ? JSON.rawJSON(context.source)
      : value,
  );
}

/** session announces "renewed", and "ended" when the user has to sign in, which only a node with an OIDC client asks for. */
export const session = Object.assign(new EventTarget(), { offered: false });

/**
 * changeSession lets one window at a time change the cookies that all share, so that no renewal can undo a sign-out.
 * A page without TLS has no locks, and no sign-in either.
 */
export function changeSession(method: string, path: string): Promise<Response> {
  const send = () => fetch(path, { method, signal: AbortSignal.timeout(timeout) });
  return navigator.locks?.request("millrace-session", send) ?? send();
}

let renewal: Promise<boolean> | undefined;

/** renew asks for a new token. Calls that fail together share one request, because a refresh token may be good only once. */
function renew() {
  renewal ??= changeSession("POST", "sign-in/renewal")
    .then(
      (reply) => reply.ok,
      () => false,
    )
    .finally(() => (renewal = undefined));
  return renewal;
}

async function call(method: string, path: string, body?: object, requestId?: string): Promise<string> {
  try {
    return await attempt(method, path, body, requestId);
  } catch (error) {
    if (!session.offered || (error as Problem).status !== 401) throw error;
    const renewed = await renew();
    session.dispatchEvent(new Event(renewed ? "renewed" : "ended"));
    if (renewed) return attempt(method, path, body, requestId);
    throw error;
  }
}

/** inAllTenants is the empty query of a search that the user has asked to leave the page's tenant. */
export const inAllTenants = {};

/** spansTenants matches the list of the caller's tenants, and one batch operation, whose page names those that it changes. */
const spansTenants = /^(api\/v1\/caller$|v2\/batch-operations\/\d)/;

// Paths are relative, so that the console also works under a proxy's prefix. The
// base leaves out any token in the page's address, which fetch would refuse.
export const urlOf = (path: string) => new URL(path, location.origin + location.pathname);

async function attempt(method: string, path: string, body?: object, requestId?: string): Promise<string> {
  const headers = new Headers(requestId ? { "Idempotency-Key": requestId } : {});
  // Even a caller of one tenant names it, because the credentials may gain another while the page is open.
  if (body !== inAllTenants && !spansTenants.test(path)) headers.set("Millrace-Tenant", addressedTenant());
  const isForm = body instanceof FormData;
  if (body && !isForm) headers.set("Content-Type", "application/json");
  const url = urlOf(path);
  // Each page of a search says which shards are missing and whether more follows, so it can take the pages as they come.
  if (/^v2\/.*\/search\b/.test(path)) url.searchParams.set("allowPartial", "true");
  let reply: Response, text: string;
  try {
    reply = await fetch(url, {
      method,
      headers,
      body: isForm ? body : JSON.stringify(body),
      signal: AbortSignal.timeout(path === "v2/documents" ? uploadTimeout : timeout),
    });
    text = await reply.text();
  } catch {
    throw new Problem(0, `the node at ${location.host} does not answer`);
  }
  session.offered ||= reply.headers.has("Millrace-Sign-In");
  if (reply.ok) return text;
  if (reply.headers.get("Content-Type") === "application/problem+json") throw new Problem(reply.status, parseReply(text).detail);
  throw new Problem(reply.status, `the reply was ${reply.status} ${reply.statusText}`);
}

/** parseReply takes a reply that cannot be read for one that did not come. */
function parseReply(text: string) {
  try {
    return parseJSON(text);
  } catch {
    throw new Problem(0, `the reply of the node at ${location.host} cannot be read`);
  }
}

export const getText = (path: string) => call("GET", path);

export const get = async <Reply>(path: string): Promise<Reply> => parseJSON(await getText(path));

/** ask is for a read that has a body. */
export const ask = async <Reply>(path: string, body: object): Promise<Reply> => parseJSON(await call("POST", path, body));

export const search = <Item>(what: string, query: object) => ask<Found<Item>>(`v2/${what}/search`, query);

export const statistics = (query: object) => ask<Statistics>("api/v1/statistics", query);

/** searchUpTo follows a search's pages until it has a number of items. more says that it stopped before the last. */
export async function searchUpTo<Item>(path: string, filter: object, most: number) {
  // A page may be empty although more follow, so the number of requests needs a bound of its own.
  const mostRequests = 10 + Math.floor(most / 1000);
  const all = { items: [] as Item[], missingShards: [] as number[], more: true };
  for (let after: string | undefined, requests = 0; all.more && all.items.length < most && requests < mostRequests; requests++) {
    const { items, page, missingShards } = await ask<Found<Item>>(path, {
      filter,
      page: { limit: Math.min(1000, most - all.items.length), after },
    });
    all.items.push(...items);
    all.missingShards = [...new Set([...all.missingShards, ...missingShards])];
    all.more = page.hasMore;
    after = page.endCursor;
    // There is more for as long as a shard is missing, and each page waits for it.
    if (missingShards.length > 0) break;
  }
  return all;
}

export async function write<Reply>(method: string, path: string, body: object, requestId: string): Promise<Reply> {
  return parseReply((await call(method, path, body, requestId)) || "null");
}

/** definitions returns all that match, newest first. */
export async function definitions(filter: object): Promise<Definition[]> {
  const all: Definition[] = [];
  for (let after: string | undefined; ;) {
    const { items, page } = await search<Definition>("process-definitions", { filter, page: { limit: 1000, after } });
    all.push(...items);
    if (!page.hasMore) return all.reverse();
    after = page.endCursor;
  }
}

export const latestDefinitions = async () =>
  (await definitions({ isLatestVersion: true })).sort((a, b) => a.processDefinitionId.localeCompare(b.processDefinitionId));

/** newRequestId avoids crypto.randomUUID, which a page served without TLS does not have. */
export const newRequestId = () => "console-" + crypto.getRandomValues(new BigUint64Array(1))[0]!.toString(36);
