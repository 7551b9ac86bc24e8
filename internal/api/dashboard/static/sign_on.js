// Single sign-on: the authorization code flow with PKCE. The api node redeems the code, and returns a token.

import { callAPI } from "./api.js";

const attemptKey = "ampgrant-sign-on";

/** @param {Uint8Array} bytes @returns {string} */
function encodeBase64URL(bytes) {
  return btoa(String.fromCharCode(...bytes)).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

/** @returns {string} */
function createSecret() {
  return encodeBase64URL(crypto.getRandomValues(new Uint8Array(32)));
}

/** @returns {Promise<string | undefined>} Undefined if the cluster has no single sign-on. */
export async function fetchAuthorizationURL() {
  return /** @type {{authorization_url?: string}} */ (await callAPI("sign-on")).authorization_url;
}

/** Leaves the page for the identity provider. @param {string} authorizationURL */
export async function startSignOn(authorizationURL) {
  const attempt = { state: createSecret(), nonce: createSecret(), verifier: createSecret(), redirectURI: location.origin + location.pathname, hash: location.hash };
  sessionStorage.setItem(attemptKey, JSON.stringify(attempt));
  const challenge = encodeBase64URL(new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(attempt.verifier))));
  const query = { redirect_uri: attempt.redirectURI, state: attempt.state, nonce: attempt.nonce, code_challenge: challenge, code_challenge_method: "S256" };
  location.assign(`${authorizationURL}&${new URLSearchParams(query)}`);
}

/** @returns {Promise<string | undefined>} The token, if the identity provider has sent the browser back from this tab's attempt. */
export async function finishSignOn() {
  const answer = new URLSearchParams(location.search);
  const attempt = JSON.parse(sessionStorage.getItem(attemptKey) ?? "null");
  if (!attempt || answer.get("state") !== attempt.state) return undefined;
  sessionStorage.removeItem(attemptKey);
  history.replaceState(null, "", location.pathname + attempt.hash);
  const code = answer.get("code");
  if (!code) throw new Error(`The identity provider has refused the sign-on: ${answer.get("error_description") ?? answer.get("error")}`);
  const body = { code, code_verifier: attempt.verifier, redirect_uri: attempt.redirectURI, nonce: attempt.nonce };
  return /** @type {{token: string}} */ (await callAPI("sign-on", { method: "POST", body })).token;
}
