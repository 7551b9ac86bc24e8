// Calls of the REST API, and the token that they carry.

import { formatSentence } from "./format.js";

const tokenKey = "ampgrant-token";
/** Longer than the api node's own timeouts, so that its answer arrives if it has one. */
const requestTimeoutMs = 10_000;

/** An RFC 9457 problem from an api node. */
export class Problem extends Error {
  /** @param {{status: number, detail: string, field?: string}} document Of several errors only the first counts. */
  constructor({ status, detail, field = "" }) {
    // The detail starts with the line, the field and its quoted value, which mean nothing beside a form's field.
    const text = detail.split("\n")[0].replace(/^line \d+: /, "");
    super(field && text.startsWith(field) ? text.slice(field.length).replace(/^( "(\\.|[^"\\])*")?: /, "") : text);
    this.status = status;
    this.field = field;
  }
}

/** No api node answered: the request timed out, the connection failed, or a proxy answered instead. */
export class NoAnswer extends Error {}

/** @param {unknown} error @param {number[]} statuses @returns {error is Problem} */
export function hasStatus(error, ...statuses) {
  return error instanceof Problem && statuses.includes(error.status);
}

/** @param {string} token @returns {boolean} Whether a header can carry token. */
export function isWellFormedToken(token) {
  return /^[!-~]+$/.test(token);
}

/** @returns {boolean} */
export function hasToken() {
  return isWellFormedToken(sessionStorage.getItem(tokenKey) ?? "");
}

/** @param {string} token */
export function saveToken(token) {
  sessionStorage.setItem(tokenKey, token);
}

export function deleteToken() {
  sessionStorage.removeItem(tokenKey);
}

/**
 * @template Result
 * @param {string} path Relative to /v1/, with its ids escaped.
 * @param {RequestOptions} options
 * @returns {Promise<Result>} Rejects with a Problem or NoAnswer.
 */
export async function callAPI(path, options = {}) {
  return readResult(await sendRequest(path, options));
}

/** Saves a response under fileName. A plain link could not carry the token. @param {string} path @param {string} fileName @param {RequestOptions} options */
export async function downloadFile(path, fileName, options) {
  const response = await sendRequest(path, options);
  if (!response.ok) await readResult(response);
  const link = Object.assign(document.createElement("a"), { href: URL.createObjectURL(await response.blob()), download: fileName });
  link.click();
  URL.revokeObjectURL(link.href);
}

/** @param {string} path @param {RequestOptions} options @returns {Promise<Response>} */
function sendRequest(path, { method, query = {}, body, headers, signal }) {
  const timeout = AbortSignal.timeout(requestTimeoutMs);
  return fetch(`v1/${path}?${new URLSearchParams(query)}`, {
    method,
    headers: { Authorization: `Bearer ${sessionStorage.getItem(tokenKey)}`, "Content-Type": "application/json", ...headers },
    body: body && JSON.stringify(body),
    cache: "no-store",
    signal: signal ? AbortSignal.any([signal, timeout]) : timeout,
  }).catch(() => {
    throw new NoAnswer("The server does not answer.");
  });
}

/** @template Result @param {Response} response @returns {Promise<Result>} */
async function readResult(response) {
  const result = await response.json().catch(() => undefined);
  if (response.ok && result) return result;
  if (response.headers.get("Content-Type")?.startsWith("application/problem+json") && result?.detail) throw new Problem(result);
  throw new NoAnswer(`The server does not answer; a proxy in front of it sent HTTP ${response.status}.`);
}

/** @type {Record<number, string>} */
const messagesByStatus = {
  401: "This token is unknown, expired or revoked.",
  429: "The server is too busy at the moment.",
  500: "The server had an internal error.",
  503: "The store, which keeps the rules, cannot be reached.",
  504: "The store, which keeps the rules, did not answer in time.",
};

/** @param {unknown} error @returns {string} One sentence. */
export function describeError(error) {
  if (error instanceof Problem) return messagesByStatus[error.status] ?? formatSentence(error.message);
  if (error instanceof NoAnswer) return error.message;
  reportError(error);
  return "The page has a fault. Reload it.";
}
