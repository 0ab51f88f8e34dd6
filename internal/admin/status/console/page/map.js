// The picture of the two sites, the link and the witness.

import { bytes, byId, count, dot, duration, html, number, show, soft, stateOf, svg, toneOf } from "./parts.js";

const manyStores = 24;

// standing sums a site up from its metadata servers.
function standing(report, site) {
  const servers = report.nodes.filter((n) => n.site === site && n.role === "meta");
  const any = (state) => servers.some((n) => n.state === state);
  if (report.lease_site === site) return { tone: "first", words: "holds the lease", reached: true };
  if (any("up") && !report.lease_site && servers.every((n) => n.silent)) return { tone: "idle", words: "not answering" };
  if (any("up") && !report.lease_site) return { tone: "warn", words: "reads only", reached: true };
  if (any("up")) return { tone: "good", words: "in sync", reached: true };
  if (any("catching-up")) return { tone: "warn", words: "catching up", reached: true };
  if (any("cut-off")) return { tone: "bad", words: "cut off" };
  return any("down") ? { tone: "bad", words: "down" } : { tone: "idle", words: "unknown" };
}

function drawSite(id, report, site) {
  const { tone, words } = standing(report, site);
  const here = (role) => report.nodes.filter((n) => n.site === site && n.role === role);
  const stores = here("store");
  const up = stores.filter((n) => n.state === "up");
  const free = up.reduce((sum, n) => sum + (n.free ?? 0), 0);
  const role = (n) => (n.name === report.primary ? `primary, epoch ${report.epoch}` : n.state === "up" && !n.disk && report.primary ? "in sync" : stateOf(n));
  byId(id).className = `card site ${tone}`;
  show(id,
    html("h2", {}, site, html("span", { class: `badge ${tone}` }, words)),
    html("div", {}, here("meta").map((n) => html("p", {}, html("span", {}, dot(toneOf(n)), n.name), soft(role(n))))),
    stores.every((n) => n.state === "unknown")
      ? html("p", {}, count(stores.length, "store"), soft("not known without a primary"))
      : html("p", {}, `${number(up.length)} of ${count(stores.length, "store")} up`, soft(up.length ? `${bytes(free)} free` : "")),
    html("div", { class: stores.length > manyStores ? "stores many" : "stores" },
      stores.map((n) => html("i", { class: toneOf(n), title: `${n.name}: ${stateOf(n)}` }))));
}

function describeLink(report, sites) {
  const far = report.nodes.filter((n) => n.in_sync && n.site !== report.lease_site);
  const lag = Math.max(0, ...far.map((n) => n.lag_ms ?? 0)) / 1000;
  if (report.mode === "two-site") return ["good", "saves reach both sites", lag ? `far journal ${duration(lag)} behind` : "the journals are level"];
  const away = sites.map((site) => standing(report, site)).find((s) => !s.reached);
  if (away) return away.words === "cut off" ? ["bad", "the link is cut", ""] : ["idle", "nothing is crossing", ""];
  return report.mode === "single-site" ? ["warn", "catching up", ""] : ["idle", "no saves", ""];
}

export function drawMap({ report, sites }) {
  sites.forEach((site, i) => drawSite(`site${i}`, report, site));
  const witness = report.nodes.find((n) => n.role === "witness");
  // A report says only whether the lease holder hears the witness. The other path
  // is drawn as whole if both of its ends are running.
  const pathTone = (site) => {
    if (witness.state === "down" || (witness.state === "cut-off" && site === report.lease_site)) return "bad";
    return witness.state !== "unknown" && standing(report, site).reached ? "good" : "idle";
  };
  const [tone, words, detail] = describeLink(report, sites);
  byId("paths").setAttribute("aria-label", `The link: ${words}. The witness: ${stateOf(witness)}.`);
  show("paths",
    svg("path", { class: pathTone(sites[0]), d: "M0 70C50 70 50 28 100 28" }),
    svg("path", { class: pathTone(sites[1]), d: "M300 70C250 70 250 28 200 28" }),
    svg("rect", { class: toneOf(witness), x: 100, y: 6, width: 100, height: 44, rx: 12 }),
    svg("text", { class: "name", x: 150, y: 25 }, "Witness"),
    svg("text", { x: 150, y: 41 }, stateOf(witness)),
    svg("path", { class: `trunk ${tone}`, d: "M0 120H300" }),
    svg("text", { class: "name", x: 150, y: 108 }, words),
    svg("text", { x: 150, y: 141 }, detail));
}
