// Sends rule writes, repeats those whose outcome is unknown, and reports each in a notice.

import { callAPI, describeError, hasStatus, NoAnswer, Problem } from "./api.js";
import { createBadge, createButton, createElement, createNote, renderContent } from "./dom.js";
import { refreshAll, sleep, startPolling } from "./polling.js";
import { createRuleStatus, fetchRuleStatuses } from "./rule_status.js";
import { summarizeRule } from "./rule_text.js";
import { formatTimeOfDay } from "./time.js";

const retryPeriodMs = 1000;
/** A phone that wakes up hours later must not lift or save a rule that its user has forgotten. */
const retryTimeoutMs = 5 * 60_000;

/**
 * @typedef {object} Notice
 * @property {Write} write
 * @property {Record<string, string>} headers The same in every attempt.
 * @property {"retrying" | "abandoned" | "refused" | "applied"} state
 * @property {AbortController} retries
 * @property {string} detail Why the outcome is unknown or the write was refused, or when the write was confirmed.
 * @property {number} [version] Of an applied write.
 * @property {RuleStatus | null} [status] Null if the rule does not exist, and undefined if that is not known.
 */

/** The schema whose fields the rule form knows. */
const schema = "3";

/** By rule id. @type {Map<string, Notice>} */
const notices = new Map();
/** Aborted when the user signs out. The next token must not repeat an earlier user's write. */
let sessionSignal = AbortSignal.abort();

/** @param {Rule} rule @param {"PUT" | "DELETE"} method @returns {Write} */
export function createWrite(rule, method) {
  // randomUUID is missing on pages that a proxy serves without TLS.
  return { rule, method, idempotencyKey: crypto.getRandomValues(new BigUint64Array(2)).join("-") };
}

/** @param {Write} write @param {RequestOptions} options @returns {Promise<WriteResult>} */
async function sendWrite({ rule: { id, version, ...body }, method, idempotencyKey }, options) {
  /** A write never replaces a rule that the user has not seen. @type {Record<string, string>} */
  const precondition = version === undefined ? { "If-None-Match": "*" } : { "If-Match": `"${version}"` };
  /** @type {WriteResult} */
  const result = await callAPI(`rules/${encodeURIComponent(id)}`, {
    ...options,
    method,
    body: method === "PUT" ? body : undefined,
    headers: { ...options.headers, ...precondition, "Idempotency-Key": idempotencyKey, "Ampgrant-Schema": schema },
  });
  if (!result.version && !result.dry_run) throw new NoAnswer("The server does not answer; a proxy in front of it sent something else.");
  return result;
}

/** @param {Write} write @returns {Promise<WriteResult>} */
export function previewWrite(write) {
  return sendWrite(write, { query: { dry_run: "true" } });
}

/** @param {unknown} error @returns {boolean} Whether sending the same request again cannot succeed. */
export function isRefusal(error) {
  return error instanceof Problem && error.status < 500 && !hasStatus(error, 408, 429);
}

/** @param {Write} write @param {unknown} error @returns {boolean} Whether a new rule has the id of an existing one. */
export function isDuplicateID(write, error) {
  // The store checks access to the existing rule, which may be of another tier, before the precondition.
  const isInaccessible = hasStatus(error, 403) && /cannot change existing rule/i.test(error.message);
  return write.rule.version === undefined && (isInaccessible || hasStatus(error, 412));
}

/** @param {Write} write @param {unknown} error @returns {string} */
export function describeRefusal(write, error) {
  const { rule } = write;
  if (isDuplicateID(write, error)) return `A rule ${rule.id} exists already. Edit that rule, or choose another id.`;
  if (hasStatus(error, 403)) return `Your token does not allow this. ${describeError(error)}`;
  if (!hasStatus(error, 404, 412)) return describeError(error);
  return `Someone has changed or lifted rule ${rule.id} since you opened it. Look at the list again.`;
}

/** @param {string} id @returns {boolean} */
export function isRetrying(id) {
  return notices.get(id)?.state === "retrying";
}

/** @param {Notice} notice @param {WriteResult} result */
function markApplied(notice, { version }) {
  Object.assign(notice, { state: "applied", version, detail: formatTimeOfDay(Date.now()) });
  refreshAll();
}

/**
 * The store answers the repeat of a saved write with its version, and after refusing one attempt
 * it refuses all with that call time. So 403, 404 and 412 are final, and no other error is.
 * @param {Notice} notice @param {AbortSignal} signal
 */
async function retryWrite(notice, signal) {
  const deadline = Date.now() + retryTimeoutMs;
  while (notice.state === "retrying") {
    await sleep(retryPeriodMs, signal);
    if (Date.now() > deadline) notice.retries.abort();
    try {
      markApplied(notice, await sendWrite(notice.write, { signal, headers: notice.headers }));
    } catch (error) {
      if (hasStatus(error, 403, 404, 412)) Object.assign(notice, { state: "refused", detail: describeRefusal(notice.write, error) });
      else if (signal.aborted || isRefusal(error)) notice.state = "abandoned";
      else notice.detail = describeError(error);
    }
    renderNotices();
  }
}

function deleteAppliedNotices() {
  for (const [id, { state }] of notices) {
    if (state === "applied") notices.delete(id);
  }
}

/** @param {Write} write @returns {Promise<void>} Rejects only if the write was certainly not applied. */
export async function submitWrite(write) {
  const headers = { "Ampgrant-Call-Time": String(Date.now() * 1000) };
  /** @type {Notice} */
  const notice = { write, headers, state: "retrying", retries: new AbortController(), detail: "" };
  const retrySignal = AbortSignal.any([notice.retries.signal, sessionSignal]);
  try {
    markApplied(notice, await sendWrite(write, { headers }));
  } catch (error) {
    if (isRefusal(error) || hasStatus(error, 408, 429, 503)) throw error;
    notice.detail = describeError(error);
    void retryWrite(notice, retrySignal);
  }
  deleteAppliedNotices();
  notices.set(write.rule.id, notice);
  renderNotices();
  refreshAll();
}

/** @param {Notice} notice @returns {Content[]} */
function createCurrentState({ write, status, version }) {
  if (write.method === "DELETE") return status ? [createBadge("warning", "added again since")] : [];
  if (status === null) return [createBadge("warning", "lifted since")];
  if (status && status.version !== version) return [createBadge("warning", "changed since")];
  return createRuleStatus(write.rule, status);
}

/** @param {Notice} notice @returns {HTMLElement} */
function createNotice(notice) {
  const { rule, method } = notice.write;
  const verb = method === "PUT" ? "saved" : "lifted";
  const isApplied = notice.state === "applied";
  const unknownTitle = `It is not known whether rule ${rule.id} was ${verb}. `;
  const [title, advice] = {
    applied: [`Rule ${rule.id} was ${verb} at ${notice.detail}. `, ""],
    refused: [`Rule ${rule.id} was not ${verb}. `, ""],
    retrying: [unknownTitle, "Trying again; keep this tab open."],
    abandoned: [unknownTitle, "It may still take effect. Check the depot's rules."],
  }[notice.state];
  const dismiss = () => {
    notices.delete(rule.id);
    renderNotices();
  };
  return createElement(
    "div",
    { "data-key": rule.id, class: isApplied ? "notice" : "notice unresolved" },
    createElement(
      "div",
      {},
      createElement("strong", {}, title),
      createElement("p", {}, summarizeRule(rule)),
      ...(isApplied ? createCurrentState(notice) : [createNote(`${notice.detail} ${advice}`)]),
    ),
    notice.state === "retrying" ? createButton("Stop trying", `rule ${rule.id}`, () => notice.retries.abort()) : createButton("Dismiss", `rule ${rule.id}`, dismiss),
  );
}

function renderNotices() {
  renderContent("#notices", ...[...notices.values()].map(createNotice));
}

/** Keeps the status in each notice current until signal is aborted. @param {AbortSignal} signal */
export function watchWrites(signal) {
  sessionSignal = signal;
  startPolling(signal, {
    name: "notices",
    async load() {
      const applied = [...notices.values()].filter(({ state }) => state === "applied");
      return { applied, statuses: await fetchRuleStatuses(applied.map(({ write }) => write.rule.id), { signal }) };
    },
    render(result, isStale) {
      for (const notice of result?.applied ?? []) notice.status = isStale ? undefined : (result?.statuses.get(notice.write.rule.id) ?? null);
      renderNotices();
    },
  });
  addEventListener("beforeunload", (event) => [...notices.keys()].some(isRetrying) && event.preventDefault(), { signal });
  signal.addEventListener("abort", () => {
    // An expired token signs the user out too, who must still learn that a cap may not have been saved.
    deleteAppliedNotices();
    renderNotices();
  });
}
