// Calls of the REST API, and the token that they carry.

import { formatSentence } from "./format.js";

const tokenKey = "ampgrant-token";
/** Longer than the api node's own timeouts, so that its answer arrives if it has one. */
const requestTimeoutMs = 10_000;
/** A download may take as long as the api node allows for a response. */
const downloadTimeoutMs = 150_000;
/** A stream is opened again after this time. */
const streamTimeoutMs = 3_600_000;

/** The page's names for the fields of requests. @type {Record<string, string>} */
const fieldNames = {
  id: "Rule", depot_id: "Depot", scope: "The rule's scope", "scope.fleet": "The fleet scope", start_time: "Start", end_time: "End",
  daily: "The daily window", "daily.start": "From", "daily.end": "To",
};

/** An RFC 9457 problem from an api node. Its message is a sentence that names the field and the value. */
export class Problem extends Error {
  /** @param {{status: number, detail: string, field?: string, value?: string}} document Of several errors only the first counts. */
  constructor({ status, detail, field = "", value = "" }) {
    let text = detail.split("\n")[0].replace(/^line \d+: /, "");
    if (field && text.startsWith(field)) {
      const subject = (fieldNames[field] ?? field.replace(/^scope\./, "").replaceAll("_", " ")) + (value && ` “${value}”`);
      const reason = text.slice(field.length).replace(/^( "(\\.|[^"\\])*")?: /, "");
      const isPredicate = /^(is|are|has|must|may|needs|matches)\b/.test(reason);
      text = isPredicate ? `${subject} ${reason}` : `${subject}: ${formatSentence(reason)}`;
    }
    super(formatSentence(text));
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

/** @returns {string} */
export function getToken() {
  return sessionStorage.getItem(tokenKey) ?? "";
}

/** @returns {boolean} */
export function hasToken() {
  return isWellFormedToken(getToken());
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
  const response = await sendRequest(path, { ...options, timeoutMs: downloadTimeoutMs });
  if (!response.ok) await readResult(response);
  const content = await response.blob().catch(() => {
    throw new NoAnswer("The download was interrupted, and no file was saved.");
  });
  const link = Object.assign(document.createElement("a"), { href: URL.createObjectURL(content), download: fileName });
  link.click();
  URL.revokeObjectURL(link.href);
}

/**
 * An EventSource could not carry the token.
 * @param {string} path @param {Record<string, string>} query @param {AbortSignal} signal
 * @returns {Promise<ReadableStream<string>>}
 */
export async function openStream(path, query, signal) {
  const response = await sendRequest(path, { query, signal, timeoutMs: streamTimeoutMs });
  if (!response.ok || !response.body) throw new NoAnswer(`The stream was refused with HTTP ${response.status}.`);
  return response.body.pipeThrough(new TextDecoderStream());
}

/** @param {string} path @param {RequestOptions} options @returns {Promise<Response>} */
function sendRequest(path, { method, query = {}, body, headers, signal, timeoutMs = requestTimeoutMs }) {
  const timeout = AbortSignal.timeout(timeoutMs);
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

/** @param {unknown} error @returns {string} Empty unless the api node's lease of the tokens has ended. */
export function describeEndedLease(error) {
  const hasEnded = hasStatus(error, 503) && error.message.includes("ampgrant token sign");
  return hasEnded ? "This api node cannot check your token without the store. Use another node, or sign in with a token from “ampgrant token sign”." : "";
}

/** @param {unknown} error @returns {string} One sentence. */
export function describeError(error) {
  if (error instanceof Problem) return messagesByStatus[error.status] ?? error.message;
  if (error instanceof NoAnswer) return error.message;
  reportError(error);
  return "The page has a fault. Reload it.";
}
