// Follows the event stream, so that a view reloads when something happens instead of every few seconds.

import { openStream } from "./api.js";
import { refreshAll, setQuietSince, sleep } from "./polling.js";

/** The server sends a cursor at least every 5 s. */
const silenceTimeoutMs = 12_000;
/** The stream is closed for this long after an event. A fleet at its peak has thousands a second, and one reload covers them all. */
const reopenDelayMs = 4000;
/** Without the record store, or past a token's limit of streams, the sources are polled. */
const retryDelayMs = 15_000;

/**
 * Reloads the page's sources at each of the selected events, until signal is aborted.
 * @param {AbortSignal} signal @param {Record<string, string>} query The filter of GET /v1/events.
 */
export async function followEvents(signal, query) {
  signal.addEventListener("abort", () => setQuietSince(Infinity));
  while (!signal.aborted) {
    const hasEvent = !document.hidden && (await waitForEvent(signal, query).catch(() => false));
    if (signal.aborted) return;
    setQuietSince(Infinity);
    if (hasEvent) refreshAll();
    await sleep(hasEvent || document.hidden ? reopenDelayMs : retryDelayMs, signal);
  }
}

/** @param {AbortSignal} signal @param {Record<string, string>} query @returns {Promise<boolean>} False if the stream has ended without one. */
async function waitForEvent(signal, query) {
  const connection = new AbortController();
  let timer = setTimeout(() => connection.abort(), silenceTimeoutMs);
  try {
    const reader = (await openStream("events", query, AbortSignal.any([signal, connection.signal]))).getReader();
    setQuietSince(Date.now());
    // A hidden tab gives up its stream, because a browser has only six connections to a server.
    for (let partialLine = ""; !document.hidden; ) {
      const { value, done } = await reader.read();
      if (done) break;
      clearTimeout(timer);
      timer = setTimeout(() => connection.abort(), silenceTimeoutMs);
      const lines = (partialLine + value).split("\n");
      partialLine = lines.pop() ?? "";
      if (lines.some((line) => line.startsWith("event: ") && line !== "event: cursor")) return true;
    }
    return false;
  } finally {
    clearTimeout(timer);
    connection.abort();
  }
}
