// Signs the user in, selects the view that the URL names, and refreshes it.

import { callAPI, deleteToken, describeError, hasToken, Problem, saveToken } from "./api.js";
import { createHealthBadge, showCluster } from "./cluster.js";
import { showDepot } from "./depot.js";
import { getElement, showView } from "./dom.js";
import { showFleet } from "./fleet.js";

const refreshPeriodMs = 2000;

/** Aborted when the user leaves the current view. */
let viewLifetime = new AbortController();

/** @param {string} message Empty to hide the error. */
function showError(message) {
  const banner = getElement("#error", HTMLElement);
  banner.textContent = message;
  banner.hidden = message === "";
  getElement("#view", HTMLElement).classList.toggle("stale", message !== "" && hasToken());
}

/** @param {string} message */
function showSignIn(message) {
  viewLifetime.abort();
  deleteToken();
  showError(message);
  getElement("#navigation", HTMLElement).hidden = true;
  showView("sign-in-view");
  getElement("#sign-in", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    saveToken(getElement("[name=token]", HTMLInputElement).value.trim());
    void runView();
  });
}

/** @param {AbortSignal} signal @returns {Promise<Refresh>} */
async function openView(signal) {
  /** @type {Identity} */
  const identity = await callAPI("identity", { signal });
  getElement("#identity", HTMLElement).textContent = `${identity.id} (${identity.role})`;
  getElement("#navigation", HTMLElement).hidden = false;
  const [, section, id] = location.hash.split("/");
  if (section === "depots" && id) return showDepot(decodeURIComponent(id), identity);
  return section === "cluster" ? showCluster() : showFleet();
}

async function runView() {
  viewLifetime.abort();
  if (!hasToken()) return showSignIn("");
  viewLifetime = new AbortController();
  const { signal } = viewLifetime;
  /** @type {Refresh | undefined} */
  let refresh;
  while (!signal.aborted) {
    try {
      refresh ??= await openView(signal);
      /** @type {ClusterStatus} */
      const cluster = await callAPI("cluster", { signal });
      getElement("#cluster-health", HTMLElement).replaceChildren(createHealthBadge(cluster));
      await refresh(signal, cluster);
      showError("");
    } catch (error) {
      if (signal.aborted) return;
      if (error instanceof Problem && error.status === 401) return showSignIn(error.message);
      showError(describeError(error));
    }
    // A hidden tab gets no animation frames, so it stops polling.
    await new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), refreshPeriodMs));
  }
}

getElement("#sign-out", HTMLButtonElement).addEventListener("click", () => showSignIn(""));
addEventListener("hashchange", runView);
void runView();
