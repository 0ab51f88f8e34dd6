// The page itself: what is at the address, and getting from one address to another.

// So many rows are drawn, and looked up, at a time. The gateway describes no more at once.
const rowsAtOnce = 200;

// In milliseconds, for a file that is not yet at both sites.
const describeAgainAfter = 15_000;

// In milliseconds, for a page that tells of a fault.
const askAgainAfter = 3000;

const here = () => "/" + location.pathname.split("/").filter(Boolean).join("/");

// A link's address is /.gateway/link/SECRET/NAME, and nothing above NAME can be seen.
const byLink = here().startsWith(own + "link/");
const topPath = byLink ? here().split("/").slice(0, 5).join("/") : "/";

// folder is what is being shown, if that is a folder. turn tells a late answer from the latest.
const view = { turn: 0, folder: null, sortBy: "name", descending: false, refreshing: null };

function go(path) {
  history.pushState(null, "", path);
  scrollTo(0, 0);
  load();
}

// refresh loads again soon, and so only once for a burst of changes.
function refresh() {
  view.refreshing ??= setTimeout(() => { view.refreshing = null; load(); }, transfers.running > 1 ? 1000 : 0);
}

const isPlain = event => !(event.ctrlKey || event.metaKey || event.shiftKey);

const link = (path, act, ...children) => el("a", { href: path, onclick: event => { if (isPlain(event)) { event.preventDefault(); act(); } } }, ...children);

const staleNotice = () => el("p.notice.warn", { role: "status" },
  el("b", "This may be out of date. "), `${capitalised(login.me.site)} cannot reach a server that takes changes, so it can only be read just now.`);

async function load() {
  const turn = ++view.turn, path = here();
  $("view").ariaBusy = "true";
  let shown;
  try {
    if (!login.me) await withLogin(() => askWhoIAm(path));
    const answer = await ask(path, "list", { stale: "accept" });
    await betweenClicks();
    if (turn !== view.turn) return;
    view.folder = answer.self.dir ? new Folder(path, answer, view.folder) : null;
    shown = [answer.stale && staleNotice(), answer.self.frozen && snapshotNotice(path), view.folder?.nodes ?? fileCard(path, { ...answer.self, described: true })].flat();
    watchFault(turn, path, faultOf({ ...answer.self, stale: answer.stale }));
  } catch (error) {
    shown = error.status === 401 ? await signInCard(error) : failureCard(error);
    await betweenClicks();
    if (turn !== view.turn) return;
    view.folder = null;
  }
  drawHeader(path);
  const typing = document.activeElement === view.folder?.filter;
  fill($("view"), shown).ariaBusy = "false";
  if (typing) view.folder.filter.focus();
}

// faultOf sums up what the page says is amiss with what is at its address. A folder looks after its own rows.
const faultOf = row => row.stale ? "stale" : !row.dir && !(row.sites?.length > 1) ? "at " + (row.sites ?? []) : "";

// watchFault loads the page again once that has changed. It asks about the one name, as a listing may be large.
function watchFault(turn, path, fault) {
  if (fault) setTimeout(async () => {
    if (turn !== view.turn) return;
    const now = await ask(path, "name").then(faultOf, error => error.status === 0 || error.status >= 429 ? fault : "");
    if (turn === view.turn) now === fault ? watchFault(turn, path, fault) : load();
  }, askAgainAfter);
}

// No script can remove the cookies that have the tokens. So signing out first sets one for which the gateway ignores them.
const signedOut = "__Host-twinfs-out0=1";

const finishSigningOut = () => attempt("POST", own + "logout", { signal: AbortSignal.timeout(5000) });

async function signOut() {
  document.cookie = signedOut + "; Path=/; Secure; SameSite=Lax";
  view.turn++;
  view.folder = login.me = null;
  drawHeader("/");
  fill($("view"), el("div.card.middle", el("h1", "You have signed out"), button("", load, "Sign in again")));
  await finishSigningOut().then(() => location.assign("/"), () => {}); // or else the next visit finishes it
}

function drawHeader(path) {
  const me = login.me, names = path.split("/").filter(Boolean);
  fill($("who"), me && (byLink ? el("span", `Shared by ${me.user} until `, dateOf(me.linkExpires)) : [me.user, me.signedIn && button(".plain.small", signOut, "Sign out")]));
  const steps = names.map((name, i) => ["/" + names.slice(0, i + 1).join("/"), shownName(name)]).filter(([to]) => to.startsWith(topPath));
  if (!byLink) steps.unshift(["/", "All files"]);
  fill($("trail"), me && steps.flatMap(([to, label], i) => [i > 0 && el("span", { ariaHidden: "true" }, "›"), link(to, () => go(to), label)]));
  document.title = (me && names.length > 0 ? nameOf(names.at(-1)) + " · " : "") + "twinfs";
}

async function signInCard(refusal) {
  login.me = null;
  if (document.cookie.includes(signedOut)) await finishSigningOut().catch(() => {});
  const issuers = await attempt("GET", own + "issuers").then(answer => answer.json(), () => []);
  return el("div.card.middle",
    el("h1", "Your research files, safe at two sites"),
    el("p.soft", issuers.length > 0 ? "Sign in through your institution to see them." : "This gateway has no institution to sign in through. Use your credential as the browser's certificate, or a token as the password."),
    refusal.detail && el("p.notice.warn", refusal.detail),
    issuers.map(issuer => el("a.button.primary", { href: own + "login?" + new URLSearchParams({ issuer, next: here() }) }, "Sign in with " + issuer.replace(/^https?:\/\/|\/$/g, ""))));
}

// failureCard also offers the places that a token is for, since it may be unable to list its way to them.
function failureCard(error) {
  const places = error.status === 403 && login.me?.places?.filter(place => place !== here()) || [];
  return el("div.card.middle",
    el("h1", places.length > 0 ? "Your folders" : { 403: "No access", 404: "Not found", 410: "This link has ended" }[error.status] ?? "That did not work"),
    el("p.soft", places.length > 0 ? "You cannot see what is here, but your sign-in covers these." : error.message),
    places.map(place => Object.assign(link(place, () => go(place), icon("folder"), shownName(place)), { className: "button" })),
    error.status === 404 && !byLink && button("", () => showSnapshots(here()), "Look in the snapshots"),
    (error.status === 0 || error.status >= 429) && button("", load, "Try again"));
}

function fileCard(path, row) {
  return el("div.card.middle", icon("file"), el("h1", shownName(row.name)), factsOf(row),
    el("p.tools", actionsFor(path, row).map(([picture, label, act], i) => button(i === 0 ? ".primary" : "", act, icon(picture), label))));
}

const byName = new Intl.Collator(undefined, { numeric: true }).compare;

// folded is for matching text whatever its case, and whichever way its accents are encoded.
const folded = text => text.toLowerCase().normalize();

// A Folder has the whole listing, so that it can sort and filter at once, and draws the start of it.
class Folder {
  constructor(path, { self, rows }, previous) {
    const same = previous?.path === path;
    Object.assign(this, { path, rows, limit: same ? previous.limit : rowsAtOnce });
    for (const row of rows) row.text = unescaped(row.name);
    this.filter = same ? previous.filter : el("input", { type: "search", placeholder: "Filter", ariaLabel: "Filter by name" });
    this.filter.oninput = () => { this.limit = rowsAtOnce; this.draw(); };
    this.card = el("div.card");
    this.summary = el("p.summary");
    const picker = el("input", { type: "file", id: "picker", multiple: true, hidden: true });
    picker.onchange = () => {
      for (const file of picker.files) upload(file, join(path, encodeURIComponent(file.name)), refresh);
      picker.value = "";
    };
    const tools = el("div.tools", this.filter, byLink ? [] : self.frozen ? [
      splitAtSnapshot(path).name && button(".primary", () => restoreAtOnce(path, self), "Restore this folder"),
    ] : [
      button("", () => showVersions(path, self), "Deleted files"),
      button("", () => showSnapshots(path), "Snapshots"),
      button("", () => askForFolder(path), "New folder"),
      button(".primary", () => picker.click(), icon("up"), "Upload"), picker,
    ]);
    this.nodes = [tools, this.card, this.summary];
    this.sort();
  }

  sort() {
    const key = view.sortBy, sign = view.descending ? -1 : 1;
    this.rows.sort((a, b) => !!b.dir - !!a.dir || sign * (key !== "name" && a[key] - b[key] || byName(a.text, b.text)));
    this.draw();
  }

  heading(key, label) {
    const resort = () => {
      view.descending = key === view.sortBy ? !view.descending : key !== "name";
      view.sortBy = key;
      this.sort();
    };
    return el("th." + key, { ariaSort: key !== view.sortBy ? null : view.descending ? "descending" : "ascending" }, button("", resort, label));
  }

  draw() {
    const wanted = folded(this.filter.value);
    const matching = this.rows.filter(row => folded(row.text).includes(wanted)), shown = matching.slice(0, this.limit);
    const files = matching.filter(row => !row.dir), folders = matching.length - files.length;
    fill(this.card, shown.length === 0
      ? el("div.middle", el("p.soft", wanted ? "No name matches." : "This folder is empty." + (byLink ? "" : " Drop files here to upload them.")))
      : el("table",
        el("thead", el("tr", this.heading("name", "Name"), this.heading("size", "Size"), this.heading("modified", "Modified"), el("th.safe", "Safe at"), el("th.more"))),
        el("tbody", shown.map(row => this.drawRow(row)))));
    fill(this.summary,
      el("span", [folders > 0 && count(folders, "folder"), files.length > 0 && `${count(files.length, "file")}, ${sizeOf(files.reduce((sum, row) => sum + row.size, 0))}`].filter(Boolean).join(" · ")),
      matching.length > shown.length && button("", () => { this.limit += 5 * rowsAtOnce; this.draw(); }, "Show more"));
    this.describe(shown.filter(row => !row.dir && !row.asked));
  }

  drawRow(row) {
    const path = join(this.path, row.name);
    return fill(row.node ??= el("tr"),
      el("td.name", link(path, () => row.dir ? go(path) : download(path, row), icon(row.dir ? "folder" : "file"), shownName(row.name))),
      el("td.size", !row.dir && sizeOf(row.size)), el("td.modified", dateOf(row.modified)), el("td.safe", whereOf(row)),
      el("td.more", actionsFor(path, row).length > 0 && iconButton("more", "Actions for " + nameOf(row.name), () => showActions(path, row))));
  }

  // describe finds out where the files are. Each row is drawn anew, so that all of it is of one version.
  async describe(rows) {
    for (const row of rows) row.asked = true;
    for (let first = 0; first < rows.length; first += rowsAtOnce) {
      const some = rows.slice(first, first + rowsAtOnce);
      const answers = await post(this.path, "describe", {}, JSON.stringify(some.map(row => row.name))).then(answer => answer.json(), () => []);
      await betweenClicks();
      some.forEach((row, i) => answers[i] && this.drawRow(Object.assign(row, { stale: false, described: true }, answers[i])));
    }
    const owed = rows.filter(row => row.described && !(row.sites?.length > 1));
    if (owed.length > 0) setTimeout(() => view.folder === this && this.describe(owed), describeAgainAfter);
  }
}

const takesDrop = event => !byLink && view.folder && event.dataTransfer.types.includes("Files");

addEventListener("dragover", event => {
  event.preventDefault(); // or the browser would leave the page to show the file
  document.body.classList.toggle("dropping", !!takesDrop(event));
});
addEventListener("dragleave", () => document.body.classList.remove("dropping"));
addEventListener("drop", event => {
  event.preventDefault();
  document.body.classList.remove("dropping");
  if (!takesDrop(event)) return;
  for (const item of event.dataTransfer.items) {
    if (item.kind === "file") uploadDropped(item.webkitGetAsEntry(), view.folder.path, refresh);
  }
});
addEventListener("popstate", load);
load();
