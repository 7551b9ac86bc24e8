// Signs the user in, and selects the view that the URL names.

import { callAPI, deleteToken, describeError, hasStatus, hasToken, isWellFormedToken, saveToken } from "./api.js";
import { showCluster, watchClusterHealth } from "./cluster.js";
import { showDepot } from "./depot.js";
import { getElement, renderContent, showView } from "./dom.js";
import { showFieldError } from "./fields.js";
import { showFleet } from "./fleet.js";
import { showHistory } from "./history.js";
import { getRoute, trackPosition } from "./navigation.js";
import { refreshAll, renderFreshness, sessionEvents, startPolling } from "./polling.js";
import { closeRuleDialog } from "./rule_dialog.js";
import { watchWrites } from "./rule_writes.js";

/** Aborted when the user signs out. */
let sessionLifetime = new AbortController();
/** Aborted when the user leaves the current view. */
let viewLifetime = new AbortController();
/** @type {Identity | undefined} */
let identity;

/** @param {string} text As pasted, perhaps from a mail or from cluster.json. @returns {string} */
function cleanToken(text) {
  return text.replaceAll(/\p{Cf}/gu, "").replaceAll(/^[\s\p{Quotation_Mark}`]*(bearer\s+)?|[\s\p{Quotation_Mark}`,]*$/giu, "");
}

/** @param {HTMLInputElement} input */
async function signIn(input) {
  const token = cleanToken(input.value);
  if (token === "") return showFieldError(input, "Enter your API token.");
  if (!isWellFormedToken(token)) return showFieldError(input, "This text has a space or a character that no token has. Copy the token again.");
  try {
    await callAPI("identity", { headers: { Authorization: `Bearer ${token}` } });
  } catch (error) {
    return showFieldError(input, hasStatus(error, 503) ? "The server cannot check tokens until it reaches the store. Use one from “ampgrant token sign”." : describeError(error));
  }
  saveToken(token);
  startSession();
}

/** @param {string} message */
function showSignIn(message) {
  sessionLifetime.abort();
  leaveView();
  deleteToken();
  identity = undefined;
  refreshAll();
  getElement("#navigation", HTMLElement).hidden = getElement("#account", HTMLElement).hidden = true;
  showView("sign-in-view", "Sign in");
  const input = getElement("[name=token]", HTMLInputElement);
  input.focus();
  if (message) showFieldError(input, message);
  getElement("#sign-in", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    void signIn(input);
  });
}

function leaveView() {
  viewLifetime.abort();
  closeRuleDialog();
}

function openView() {
  if (!identity) return;
  leaveView();
  viewLifetime = new AbortController();
  const { signal } = viewLifetime;
  const [section, id] = getRoute().segments;
  const isCluster = section === "cluster";
  getElement("#fleet-link", HTMLElement).ariaCurrent = isCluster || section === "history" ? null : "page";
  getElement("#history-link", HTMLElement).ariaCurrent = section === "history" ? "page" : null;
  getElement("#cluster-link", HTMLElement).ariaCurrent = isCluster ? "page" : null;
  if (section === "depots" && id) void trackPosition(signal, showDepot(signal, id, identity));
  else if (section === "history") void trackPosition(signal, showHistory(signal));
  else void trackPosition(signal, isCluster ? showCluster(signal) : showFleet(signal));
  renderFreshness();
}

function startSession() {
  sessionLifetime.abort();
  sessionLifetime = new AbortController();
  const { signal } = sessionLifetime;
  getElement("#navigation", HTMLElement).hidden = getElement("#account", HTMLElement).hidden = false;
  renderContent("#view");
  renderContent("#identity");
  watchClusterHealth(signal);
  watchWrites(signal);
  startPolling(signal, {
    name: "identity",
    load: async () => identity ?? callAPI("identity", { signal }),
    /** @param {Identity | undefined} loaded */
    render(loaded) {
      if (identity || !loaded) return;
      identity = loaded;
      renderContent("#identity", identity.id === identity.role ? identity.id : `${identity.id} (${identity.role})`);
      openView();
    },
  });
}

getElement("#sign-out", HTMLButtonElement).addEventListener("click", () => showSignIn(""));
sessionEvents.addEventListener("unauthorized", () => showSignIn("Your token has expired or was revoked. Sign in again."));
addEventListener("hashchange", openView);
if (hasToken()) startSession();
else showSignIn("");
