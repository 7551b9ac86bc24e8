// Calls of the REST API, and the token that they carry.

const tokenKey = "ampgrant-token";
const requestTimeoutMs = 10_000;

/** An RFC 9457 problem from the API. */
export class Problem extends Error {
  /** @param {number} status @param {string} detail */
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

/** @returns {boolean} */
export function hasToken() {
  return sessionStorage.getItem(tokenKey) !== null;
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
 * @param {{method?: string, body?: object, ifVersion?: number, signal?: AbortSignal}} options
 * @returns {Promise<Result>}
 */
export async function callAPI(path, { method, body, ifVersion, signal } = {}) {
  const headers = new Headers({ Authorization: `Bearer ${sessionStorage.getItem(tokenKey)}` });
  if (body) headers.set("Content-Type", "application/json");
  if (ifVersion !== undefined) headers.set("If-Match", `"${ifVersion}"`);
  const timeout = AbortSignal.timeout(requestTimeoutMs);
  const response = await fetch(`v1/${path}`, {
    method,
    headers,
    body: body && JSON.stringify(body),
    signal: signal ? AbortSignal.any([signal, timeout]) : timeout,
  });
  const result = await response.json();
  if (!response.ok) throw new Problem(response.status, result.detail);
  return result;
}

/** @param {unknown} error @returns {string} */
export function describeError(error) {
  return error instanceof Problem ? error.message : `The api node did not answer (${error}).`;
}
