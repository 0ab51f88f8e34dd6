// Asks the console for its view of the grid, and draws it.

import { drawMap } from "./map.js";
import { bytes, byId, count, dot, duration, html, modeTones, number, show, soft, stateOf, toneOf } from "./parts.js";
import { drawPlots } from "./plots.js";

const pollEvery = 1000, patience = 5000;
const rowsAtFirst = 12, moreRows = 100, mostEvents = 8;

let view, heardAt, rows = rowsAtFirst;

// prose sets what a report puts in backquotes as a command.
const prose = (text) => text.split("`").map((part, i) => (i % 2 ? html("code", {}, part) : part));

function drawVerdict({ report }) {
  const known = report.nodes.some((n) => n.state !== "unknown");
  const mode = known ? report.mode : "out of reach";
  const tone = report.mode === "two-site" && report.at_risk.length ? "warn" : modeTones[report.mode];
  document.title = `${mode} · twinfs`;
  byId("mode").className = `badge ${tone}`;
  show("mode", mode);
  show("summary", report.summary);
  const advice = [["Why", report.why], ["At risk", report.at_risk], ["To do", report.to_do]].filter(([, lines]) => lines.length);
  show("advice", advice.flatMap(([title, lines]) => [html("dt", {}, title), ...lines.map((line) => html("dd", {}, prose(line)))]));
}

// The bar runs from the most that has been owed since the debt was last paid off.
function drawCatchUp({ report: { catch_up: debt, mode, single_site_files: atRisk }, samples }) {
  // Small files owe their copies for a moment after every save, but are not at risk.
  byId("catch-up").hidden = atRisk === 0 || mode !== "two-site";
  const since = samples.findLastIndex((s) => s.at_risk === 0) + 1;
  const most = Math.max(1, ...samples.slice(since).map((s) => s.at_risk));
  byId("catch-up-bar").value = 1 - atRisk / most;
  const pace = debt.seconds_left
    ? `${bytes(debt.bytes_per_s)} a second · about ${duration(Math.max(1, debt.seconds_left))} left`
    : "none is moving just now";
  show("catch-up-words", `${count(atRisk, "file")} (${bytes(debt.bytes)}) to go · ${pace}`);
}

function detailOf(node, report) {
  if (node.capacity) return `${bytes(node.free ?? 0)} free of ${bytes(node.capacity)}`;
  if (!node.journal_seq) return "";
  return `${node.name === report.primary ? "primary, " : ""}journal at ${node.journal_seq.toLocaleString("en")}`;
}

// Nodes in trouble come first, so a thousand sound ones hide nothing.
function drawNodes({ report }) {
  const words = byId("filter").value.toLowerCase().split(/\s+/);
  const rank = (n) => ({ bad: 0, warn: 1 })[toneOf(n)] ?? 2;
  const nodes = report.nodes
    .filter((n) => words.every((word) => `${n.name} ${n.site} ${n.role} ${stateOf(n)}`.toLowerCase().includes(word)))
    .sort((a, b) => rank(a) - rank(b));
  show("nodes", nodes.slice(0, rows).map((n) => html("tr", {},
    html("td", {}, n.name), html("td", {}, dot(toneOf(n)), stateOf(n)), html("td", { class: "soft" }, detailOf(n, report)))));
  byId("more").hidden = nodes.length <= rows;
  show("more", `Show more of the ${number(nodes.length)}`);
}

function drawEvents({ report }) {
  const when = (time) => new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "medium" });
  show("events", report.events.slice(-mostEvents).reverse().map((e) =>
    html("li", {}, soft(`${when(e.time)} · epoch ${e.epoch}`), e.reason)));
}

async function poll() {
  try {
    // The origin leaves out any password in the page's address, which fetch refuses.
    const answer = await fetch(new URL("view.json", location.origin + location.pathname), { signal: AbortSignal.timeout(patience) });
    if (!answer.ok) throw new Error(answer.statusText);
    view = await answer.json();
    for (const draw of [drawVerdict, drawMap, drawCatchUp, drawPlots, drawNodes, drawEvents]) draw(view);
    heardAt = new Date().toLocaleTimeString();
    document.querySelector("main").hidden = false;
    document.body.classList.remove("lost");
    show("contact", `Updated ${heardAt}`);
  } catch (error) {
    console.error(error);
    document.title = "no contact · twinfs";
    document.body.classList.add("lost");
    show("contact", `The console does not answer.${heardAt ? ` This is how things stood at ${heardAt}.` : ""}`);
  }
  setTimeout(poll, pollEvery);
}

byId("filter").addEventListener("input", () => { rows = rowsAtFirst; drawNodes(view); });
byId("more").addEventListener("click", () => { rows += moreRows; drawNodes(view); });
poll();
