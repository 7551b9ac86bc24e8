// Sends rule writes, repeats those whose outcome is unknown, and reports each in a notice.

import { callAPI, describeError, hasStatus, Problem } from "./api.js";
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
 * @property {"retrying" | "abandoned" | "applied"} state
 * @property {AbortController} retries
 * @property {string} detail Why the outcome is unknown, or when the write was confirmed.
 * @property {number} [version] Of an applied write.
 * @property {RuleStatus | null} [status] Null if the rule does not exist, and undefined if that is not known.
 */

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
function sendWrite({ rule: { id, version, ...body }, method, idempotencyKey }, options) {
  /** A write never replaces a rule that the user has not seen. @type {Record<string, string>} */
  const precondition = version === undefined ? { "If-None-Match": "*" } : { "If-Match": `"${version}"` };
  return callAPI(`rules/${encodeURIComponent(id)}`, {
    ...options,
    method,
    body: method === "PUT" ? body : undefined,
    headers: { ...precondition, "Idempotency-Key": idempotencyKey },
  });
}

/** @param {Write} write @returns {Promise<WriteResult>} */
export function previewWrite(write) {
  return sendWrite(write, { query: { dry_run: "true" } });
}

/** @param {unknown} error @returns {boolean} Whether sending the same request again cannot succeed. */
export function isRefusal(error) {
  return error instanceof Problem && error.status < 500 && !hasStatus(error, 408, 429);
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

/** No later error shows that the first attempt was not applied; only its own answer does. @param {Notice} notice @param {AbortSignal} signal */
async function retryWrite(notice, signal) {
  const deadline = Date.now() + retryTimeoutMs;
  while (notice.state === "retrying") {
    await sleep(retryPeriodMs, signal);
    if (Date.now() > deadline) notice.retries.abort();
    try {
      markApplied(notice, await sendWrite(notice.write, { signal }));
    } catch (error) {
      if (signal.aborted || isRefusal(error)) notice.state = "abandoned";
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
  /** @type {Notice} */
  const notice = { write, state: "retrying", retries: new AbortController(), detail: "" };
  const retrySignal = AbortSignal.any([notice.retries.signal, sessionSignal]);
  try {
    markApplied(notice, await sendWrite(write, {}));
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
  const advice = notice.state === "retrying" ? "Trying again; keep this tab open." : "It may still take effect. Check the depot's rules.";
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
      createElement("strong", {}, isApplied ? `Rule ${rule.id} was ${verb} at ${notice.detail}. ` : `It is not known whether rule ${rule.id} was ${verb}. `),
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
