// Keeps the parts of the page current, and marks those that are not.

import { describeEndedLease, describeError, hasStatus } from "./api.js";
import { createBadge, createElement, getElement, renderContent } from "./dom.js";
import { formatTimeOfDay } from "./time.js";

const refreshPeriodMs = 2000;
/** A frozen server causes no error until the request's timeout, so age alone makes data stale. */
const maxAgeMs = 3 * refreshPeriodMs;
const ageCheckPeriodMs = 500;
/** The period of a source that follows events while there are none. It is for the figures that no event reports. */
const quietPeriodMs = 16_000;
/** The consequences of an event, such as a rule's enforcement, may have no event of their own. */
const minQuietMs = 4000;

/** Since when the view's event stream has been open without an event, or Infinity. */
let quietSince = Infinity;

/** @param {number} time */
export function setQuietSince(time) {
  quietSince = time;
}

/** Dispatches "unauthorized" when the server refuses the token. */
export const sessionEvents = new EventTarget();

/** @type {Set<Poller<any>>} */
const pollers = new Set();

/** Each poller has its own loop, so that a request that hangs delays no other part of the page. @template Value */
class Poller {
  /** @type {Value | undefined} */
  value;
  /** When value was requested. Wall time, because it goes on while a phone sleeps. */
  requestedAt = Date.now();
  /** When value was last known to be current. */
  confirmedAt = this.requestedAt;
  errorText = "";
  isStale = false;
  /** Aborted to end the wait for the next request. */
  wakeUp = new AbortController();

  /** @param {Source<Value>} source */
  constructor(source) {
    this.source = source;
  }

  /** @param {AbortSignal} signal */
  async run(signal) {
    while (!signal.aborted) {
      const isRequested = this.wakeUp.signal.aborted;
      this.wakeUp = new AbortController();
      if (!document.hidden && (isRequested || !this.confirmByEvents())) await this.loadValue(signal);
      await sleep(refreshPeriodMs, AbortSignal.any([signal, this.wakeUp.signal]));
    }
  }

  /** @returns {boolean} Whether the value needs no request, because there has been no event and the server answers the other sources. */
  confirmByEvents() {
    const polled = [...pollers].filter((poller) => !poller.source.followsEvents);
    const isQuiet = this.requestedAt > quietSince + minQuietMs && Date.now() - this.requestedAt < quietPeriodMs;
    if (!this.source.followsEvents || !isQuiet || this.isStale || polled.some((poller) => poller.isStale)) return false;
    this.confirmedAt = Math.max(this.confirmedAt, Math.min(Date.now(), ...polled.map((poller) => poller.requestedAt + refreshPeriodMs)));
    return true;
  }

  /** @param {AbortSignal} signal */
  async loadValue(signal) {
    const requestedAt = Date.now();
    try {
      const value = await this.source.load(signal);
      if (signal.aborted) return;
      Object.assign(this, { value, requestedAt, confirmedAt: requestedAt, errorText: "" });
    } catch (error) {
      if (signal.aborted) return;
      if (hasStatus(error, 401)) return void sessionEvents.dispatchEvent(new Event("unauthorized"));
      this.errorText = describeEndedLease(error) || this.source.describeError?.(error) || describeError(error);
    }
    this.renderValue();
    renderFreshness();
  }

  renderValue() {
    this.isStale = this.errorText !== "" || isTooOld(this.confirmedAt);
    this.source.render(this.value, this.isStale);
  }

  checkAge() {
    if (!this.isStale && isTooOld(this.confirmedAt)) this.renderValue();
    for (const element of document.querySelectorAll(`[data-source=${this.source.name}]`)) element.classList.toggle("stale", this.isStale);
  }
}

/** @param {number} confirmedAt @returns {boolean} */
function isTooOld(confirmedAt) {
  return Date.now() - confirmedAt > maxAgeMs;
}

/** @param {number} durationMs @param {AbortSignal} signal @returns {Promise<void>} Resolves early if signal is aborted. */
export function sleep(durationMs, signal) {
  return new Promise((resolve) => {
    if (signal.aborted) resolve();
    setTimeout(resolve, durationMs);
    signal.addEventListener("abort", () => resolve());
  });
}

export function renderFreshness() {
  for (const poller of pollers) poller.checkAge();
  const stalePollers = [...pollers].filter((poller) => poller.isStale);
  const reasons = new Set(stalePollers.map((poller) => poller.errorText).filter(Boolean));
  if (reasons.size === 0) reasons.add("The server has not answered for several seconds.");
  const requestTimes = stalePollers.filter((poller) => poller.value !== undefined).map((poller) => poller.requestedAt);
  if (requestTimes.length > 0) reasons.add(`Grey figures are from ${formatTimeOfDay(Math.min(...requestTimes))}.`);
  const isStale = stalePollers.length > 0;
  const isLive = !isStale && pollers.size > 0 && [...pollers].every((poller) => poller.value !== undefined);
  getElement("#error", HTMLElement).hidden = !isStale;
  renderContent("#error", ...(isStale ? [createElement("strong", {}, "Not live. "), [...reasons].join(" ")] : []));
  // A server that answers does not make a view live whose content is from an earlier time.
  const fixedText = document.querySelector("[data-freshness]")?.getAttribute("data-freshness");
  const liveBadge = fixedText ? createBadge("muted", fixedText) : createBadge("ok", "live");
  renderContent("#freshness", isLive ? liveBadge : "", isStale ? createBadge("critical", "not live") : "");
}

/**
 * Loads and renders source until signal is aborted.
 * @template Value
 * @param {AbortSignal} signal @param {Source<Value>} source
 * @returns {Poller<Value>}
 */
export function startPolling(signal, source) {
  const poller = new Poller(source);
  pollers.add(poller);
  signal.addEventListener("abort", () => pollers.delete(poller));
  void poller.run(signal);
  return poller;
}

/** Loads every source again without waiting for its period. */
export function refreshAll() {
  renderFreshness();
  for (const poller of pollers) poller.wakeUp.abort();
}

setInterval(renderFreshness, ageCheckPeriodMs);
document.addEventListener("visibilitychange", refreshAll);
