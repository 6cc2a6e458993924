// Signs in, and refreshes the view of the node's role at an interval.
import { FleetView } from "./fleet.js";
import { SiteView } from "./site.js";
import { WitnessView } from "./witnesses.js";

const VIEWS_BY_ROLE = { commit: FleetView, site: SiteView, witness: WitnessView };

const POLL_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 8000;
const TOKEN_KEY = "oxbow-access-token";

const viewElement = document.getElementById("view");
const errorElement = document.getElementById("error");
const signInForm = document.getElementById("sign-in");
const signOutButton = document.getElementById("sign-out");
const tokenInput = document.getElementById("token");

let view = null;
let pollTimer = null;

/** A double would show an 18-digit barcode with other digits. */
function keepExactNumber(_name, value, { source }) {
  return typeof value === "number" && String(value) !== source && Math.abs(value) >= 1e15 ? JSON.rawJSON(source) : value;
}

/** Returns the response's JSON, or throws an Error that has the problem's `code` and `field`, and `hadNoEffect` if that is certain. */
async function callApi(url, method = "GET", requestBody = undefined) {
  const response = await fetch(url, {
    method,
    headers: {
      Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
      ...(requestBody === undefined ? {} : { "Content-Type": "application/json" }),
    },
    body: JSON.stringify(requestBody),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  const body = JSON.parse(await response.text(), keepExactNumber);
  if (!response.ok) {
    throw Object.assign(new Error(body.detail), { code: body.code, field: body.field, hadNoEffect: !["outcome_unknown", "internal"].includes(body.code) });
  }
  return body;
}

/** Returns the role that a token claims. The node has verified it. */
function readRole(token) {
  return JSON.parse(atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"))).role;
}

function showError(message) {
  errorElement.textContent = message;
  errorElement.hidden = message === "";
  viewElement.classList.toggle("stale", message !== "");
}

function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
  view = null;
  viewElement.replaceChildren();
  signInForm.hidden = false;
  signOutButton.hidden = true;
  tokenInput.focus();
}

async function pollStatus() {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (token === null) return;
  signInForm.hidden = true;
  signOutButton.hidden = false;
  try {
    if (view === null) {
      const status = await callApi("/v1/status");
      if (sessionStorage.getItem(TOKEN_KEY) !== token) return;
      document.title = `${status.name} · Oxbow`;
      document.getElementById("node-name").textContent = `${status.name} · cluster ${status.cluster_id}`;
      view = new VIEWS_BY_ROLE[status.role](viewElement, callApi, status, ["supervisor", "admin"].includes(readRole(token)));
    }
    await view.refreshView();
    showError("");
  } catch (error) {
    if (error.code === "unauthorized") {
      signOut();
      showError(`The token was refused: ${error.message}.`);
    } else {
      showError(`The status is unavailable (${error.message}). What is shown is out of date.`);
    }
  }
  clearTimeout(pollTimer);
  pollTimer = setTimeout(pollStatus, POLL_INTERVAL_MILLIS);
}

signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  const token = tokenInput.value.trim();
  tokenInput.value = "";
  const [invalidCharacter] = /[^\w.-]/u.exec(token) ?? [];
  if (invalidCharacter !== undefined) {
    const codePoint = invalidCharacter.codePointAt(0).toString(16).toUpperCase().padStart(4, "0");
    showError(`The token was refused: it contains the character U+${codePoint}. Copy it without quotes or spaces.`);
    return;
  }
  sessionStorage.setItem(TOKEN_KEY, token);
  pollStatus();
});
signOutButton.addEventListener("click", signOut);

if (sessionStorage.getItem(TOKEN_KEY) === null) {
  signOut();
} else {
  pollStatus();
}
