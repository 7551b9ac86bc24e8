// Signs the user in, and selects the view that the URL names.

import { callAPI, deleteToken, describeError, getToken, hasStatus, hasToken, isWellFormedToken, NoAnswer, saveToken } from "./api.js";
import { showCluster, watchClusterHealth } from "./cluster.js";
import { showDepot } from "./depot.js";
import { getElement, renderContent, showView } from "./dom.js";
import { showFieldError } from "./fields.js";
import { showFleet } from "./fleet.js";
import { showHistory } from "./history.js";
import { getRoute, trackPosition } from "./navigation.js";
import { refreshAll, renderFreshness, sessionEvents, startPolling } from "./polling.js";
import { showReadiness } from "./readiness.js";
import { closeRuleDialog } from "./rule_dialog.js";
import { showRuleSearch } from "./rule_search.js";
import { watchWrites } from "./rule_writes.js";
import { fetchAuthorizationURL, finishSignOn, startSignOn } from "./sign_on.js";

/** The views that the navigation links to. @type {Record<string, (signal: AbortSignal) => Promise<unknown>>} */
const views = { fleet: showFleet, readiness: showReadiness, rules: showRuleSearch, history: showHistory, cluster: showCluster };

/** Follows the person's name in the id of a token from a single sign-on. */
const personSeparator = "~";
const retryDelayMs = 2000;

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
  void offerSignOn(getElement("#sign-on", HTMLButtonElement), getElement("#sign-on-problem", HTMLElement));
}

/** @param {HTMLButtonElement} button @param {HTMLElement} problem */
async function offerSignOn(button, problem) {
  const authorizationURL = await fetchAuthorizationURL().catch((error) => {
    if (hasStatus(error, 502)) problem.textContent = error.message;
    else if (error instanceof NoAnswer) void waitForRetry().then(() => (button.isConnected ? offerSignOn(button, problem) : undefined));
  });
  if (!authorizationURL) return;
  button.hidden = false;
  button.addEventListener("click", () => void startSignOn(authorizationURL));
}

function signOut() {
  // A token that was pasted may be used elsewhere too.
  const personalToken = identity?.id.includes(personSeparator) ? getToken() : "";
  showSignIn("");
  if (personalToken) void revokeToken(personalToken, getElement("#sign-on-problem", HTMLElement));
}

/** Repeats its request for as long as the page is open. @param {string} token @param {HTMLElement} problem */
async function revokeToken(token, problem) {
  const warning = "Your sign-on has not ended yet, because the server cannot be reached. Keep this page open until this message is gone.";
  for (;;) {
    try {
      await callAPI("identity", { method: "DELETE", headers: { Authorization: `Bearer ${token}` } });
      break;
    } catch (error) {
      if (hasStatus(error, 401)) break;
      problem.textContent = warning;
    }
    await waitForRetry();
  }
  if (problem.textContent === warning) problem.textContent = "";
}

function waitForRetry() {
  return new Promise((resolve) => setTimeout(resolve, retryDelayMs));
}

async function startPage() {
  try {
    const token = await finishSignOn();
    if (token) saveToken(token);
  } catch (error) {
    showSignIn("");
    return renderContent("#sign-on-problem", error instanceof Error ? error.message : "");
  }
  if (hasToken()) startSession();
  else showSignIn("");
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
  const name = Object.hasOwn(views, section) ? section : "fleet";
  for (const other of Object.keys(views)) getElement(`#${other}-link`, HTMLElement).ariaCurrent = other === name ? "page" : null;
  void trackPosition(signal, section === "depots" && id ? showDepot(signal, id, identity) : views[name](signal));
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
      renderContent("#identity", identity.id === identity.role ? identity.id : `${identity.id.split(personSeparator)[0]} (${identity.role})`);
      openView();
    },
  });
}

getElement("#sign-out", HTMLButtonElement).addEventListener("click", signOut);
sessionEvents.addEventListener("unauthorized", () => showSignIn("Your token has expired or was revoked. Sign in again."));
addEventListener("hashchange", openView);
void startPage();
