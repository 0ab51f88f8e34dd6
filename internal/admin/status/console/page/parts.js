// What every part of the page is built from. Text from the grid only ever becomes
// text nodes, never markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
export const byId = (id) => document.getElementById(id);
export const dot = (tone) => html("span", { class: `dot ${tone}` });
export const soft = (...children) => html("span", { class: "soft" }, ...children);

// show leaves alone what has not changed, so that text can be selected and
// tooltips stay up.
export function show(id, ...children) {
  const old = byId(id).childNodes;
  const next = html("div", {}, ...children).childNodes;
  if (old.length !== next.length || [...next].some((node, i) => !node.isEqualNode(old[i]))) {
    byId(id).replaceChildren(...next);
  }
}

export const modeTones = { "two-site": "good", "single-site": "warn", "read-only": "bad" };
const stateTones = { up: "good", "catching-up": "warn", draining: "warn", "left-out": "warn", slow: "warn", "cut-off": "bad", down: "bad", incompatible: "bad" };
export const toneOf = (node) => (node.state === "up" && (node.full || node.disk || node.bug) ? "warn" : stateTones[node.state] ?? "idle");
export const stateOf = (node) =>
  (node.disk ? `disk ${node.disk.kind}` : node.bug && node.state !== "up" ? "met a bug" : node.state === "up" && node.full ? "full" : node.state.replace("-", " "));

export const number = (n) => n.toLocaleString("en", n < 100 ? { maximumSignificantDigits: 2 } : { maximumFractionDigits: 0 });
export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;

function scaled(n, step, units) {
  let i = 0;
  for (; n >= step && i < units.length - 1; i++) n /= step;
  return `${number(n)} ${units[i]}`;
}

export const bytes = (n) => scaled(n, 1024, ["B", "KiB", "MiB", "GiB", "TiB", "PiB"]);
export const bitRate = (bits) => scaled(bits, 1000, ["b/s", "kb/s", "Mb/s", "Gb/s"]);
export const duration = (seconds) => (seconds < 1 ? `${number(seconds * 1000)} ms` : scaled(seconds, 60, ["s", "min", "h"]));
