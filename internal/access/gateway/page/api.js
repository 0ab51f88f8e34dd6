// Talking to the gateway. Paths and names are always kept escaped, as in an address.

const own = "/.gateway/";

class Failure extends Error {
  constructor(status, word, text) {
    super(explain(status, word, text.trim()));
    Object.assign(this, { status, word });
    // Why a token that is still current was refused, as when its user is not known here.
    if (status === 401 && !/send a bearer|expired/.test(text)) this.detail = explain(400, "", text.trim());
  }
}

function explain(status, word, text) {
  const byWord = {
    "read-only": "Nothing can be changed from this site just now. Try again shortly, or at the other site.",
    "unknown-outcome": "The answer was lost, so this may or may not have happened. Reload the page to see.",
    "unreachable": "The servers that have this cannot be reached just now. Try again shortly.",
    "stale": "This site is cut off, and may be out of date. Try again shortly, or at the other site.",
    "over-quota": "That would go over a quota. Nothing was saved.",
    "no-space": "There is no room for that. Nothing was saved.",
    "damaged": "Every copy within reach is damaged. Please tell the grid's operators.",
  };
  if (status === 0) return "The connection to the gateway failed.";
  if (status === 401 && /before the request was done/.test(text)) return "It took longer than your institution lets a sign-in last. Use “twinfs cp” for a file this large.";
  if (status === 401) return "Your sign-in has ended. Reload the page to sign in again.";
  if (status === 403 && /permission denied|not permitted|scopes/.test(text)) return "You do not have permission for that.";
  if (status === 404 && !/link/.test(text)) return "There is no such file or folder.";
  return byWord[word] ?? (text ? text[0].toUpperCase() + text.slice(1) + "." : `The gateway answered ${status}.`);
}

// login says when this browser's token should be renewed.
const login = { renewAt: Infinity, renewing: null, me: null };

async function askWhoIAm(path) {
  login.me = await (await attempt("GET", path + "?do=whoami")).json();
  login.renewAt = login.me.signedIn ? Date.now() + login.me.renewIn : Infinity;
  return login.me;
}

// renew takes turns with other tabs: many issuers end a login whose refresh token they see twice.
function renew() {
  login.renewAt = Infinity;
  login.renewing ??= navigator.locks.request("renew", () => attempt("POST", own + "renew"))
    .then(() => askWhoIAm("/")).then(() => true, () => false).finally(() => { login.renewing = null; });
  return login.renewing;
}

// keepSignedIn renews a token that is half spent, since a transfer ends with the token that began it.
async function keepSignedIn() {
  await (Date.now() > login.renewAt ? renew() : login.renewing);
}

// The page says so once a request has had no answer for this many milliseconds.
const patience = 4000;
const overdue = new Set();

function watched(answer) {
  const draw = () => { $("waiting").textContent = overdue.size > 0 ? "Still waiting for the gateway. It may be busy, or out of reach." : ""; };
  const timer = setTimeout(() => { overdue.add(answer); draw(); }, patience);
  return answer.finally(() => { clearTimeout(timer); overdue.delete(answer); draw(); });
}

async function attempt(method, address, options) {
  let response;
  try {
    response = await watched(fetch(address, { method, cache: "no-store", ...options }));
  } catch (error) {
    throw error.name === "AbortError" ? error : new Failure(0, "", "");
  }
  if (!response.ok) throw new Failure(response.status, response.headers.get("Twinfs-Error"), await response.text());
  return response;
}

async function withLogin(work) {
  await keepSignedIn();
  try {
    return await work();
  } catch (error) {
    if (error.status === 401 && await renew()) return work();
    throw error;
  }
}

const send = (method, address, options) => withLogin(() => attempt(method, address, options));

const addressFor = (path, action, query) => path + "?" + new URLSearchParams({ do: action, ...query });

const ask = async (path, action, query) => (await send("GET", addressFor(path, action, query))).json();

const post = (path, action, query, body) => send("POST", addressFor(path, action, query), { body });

// whatHas gives the row of what has a name now, or nothing.
const whatHas = path => ask(path, "name").catch(error => { if (error.status !== 404) throw error; });

const join = (dir, name) => (dir === "/" ? "" : dir) + "/" + name;

const parentOf = path => path.slice(0, path.lastIndexOf("/")) || "/";

// nameOf is how an escaped name is shown. Characters that could disguise it are made visible.
function nameOf(escaped) {
  return unescaped(escaped).replace(/[\p{Cc}\u202a-\u202e\u2066-\u2069]/gu, "\ufffd");
}

function unescaped(escaped) {
  try {
    return decodeURIComponent(escaped);
  } catch {
    return escaped;
  }
}

// checkedName escapes a name that the user has typed.
function checkedName(name) {
  if (name === "" || name === "." || name === ".." || name.includes("/")) throw new Error("A name cannot be empty, “.” or “..”, or have a “/” in it.");
  if (new TextEncoder().encode(name).length > 255) throw new Error("That name is too long.");
  return encodeURIComponent(name);
}
