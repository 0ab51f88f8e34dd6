// The plots. Time in which the grid was not two-site is shaded.

import { bitRate, dot, duration, html, modeTones, number, show, soft, svg } from "./parts.js";

const width = 330, top = 16, bottom = 96, height = 114;
const leastSpan = 60_000;
const tones = ["first", "second"];

// ceiling rounds up to 1, 2 or 5 times a power of ten.
function ceiling(n) {
  const power = 10 ** Math.floor(Math.log10(n));
  return power * [1, 2, 5, 10].find((m) => m * power >= n);
}

// trace leaves a gap where there is no value.
function trace(points) {
  return points.map(([x, y], i) => {
    if (Number.isNaN(y)) return "";
    const at = `${x.toFixed(1)} ${y.toFixed(1)}`;
    return i > 0 && !Number.isNaN(points[i - 1][1]) ? `L${at}` : `M${at}h0`;
  }).join("");
}

function shades(samples, x) {
  const runs = [];
  samples.forEach((s, i) => {
    if (s.mode === samples[i - 1]?.mode) runs.at(-1).to = s.t;
    else runs.push({ mode: s.mode, from: samples[i - 1]?.t ?? s.t, to: s.t });
  });
  return runs.filter((run) => run.mode !== "two-site").map((run) =>
    svg("rect", { class: modeTones[run.mode], x: x(run.from), width: x(run.to) - x(run.from), y: top, height: bottom - top },
      svg("title", {}, run.mode)));
}

// plot draws lines, each a name and a function of a sample's rates.
function plot(id, samples, { title, format, least, lines }) {
  const end = samples.at(-1).t;
  const span = Math.max(leastSpan, end - samples[0].t);
  const series = lines.map(([, valueOf]) => samples.map((s) => (s.rates && valueOf(s.rates)) ?? NaN));
  const most = ceiling(Math.max(least, ...series.flat().filter(Number.isFinite)));
  const x = (t) => width * (1 - (end - t) / span);
  const y = (value) => bottom - (bottom - top) * value / most;
  const latest = series.map((values) => (Number.isNaN(values.at(-1)) ? "–" : format(values.at(-1))));
  const shaded = ["single-site", "read-only"].filter((mode) => samples.some((s) => s.mode === mode));
  show(id,
    html("h2", {}, title),
    html("figcaption", {}, lines.map(([name], i) => html("span", {}, html("b", {}, latest[i]), soft(dot(tones[i]), name)))),
    svg("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": `${title} over the last ${duration(span / 1000)}` },
      shades(samples, x),
      [top, (top + bottom) / 2, bottom].map((at) => svg("line", { x1: 0, x2: width, y1: at, y2: at })),
      series.map((values, i) => svg("path", { class: tones[i], d: trace(values.map((v, j) => [x(samples[j].t), y(v)])) })),
      svg("text", { x: 0, y: top - 5 }, format(most)),
      svg("text", { x: 0, y: height - 4 }, `${duration(span / 1000)} ago`),
      svg("text", { class: "end", x: width, y: top - 5 }, shaded.length ? `shaded: ${shaded.join(", ")}` : ""),
      svg("text", { class: "end", x: width, y: height - 4 }, "now")));
}

export function drawPlots({ samples, sites }) {
  plot("saves", samples, { title: "Saves", format: number, least: 10, lines: [["a second", (r) => r.saves]] });
  plot("latency", samples, {
    title: "Time to commit a save", format: duration, least: 0.02,
    lines: [["median", (r) => r.p50], ["99th percentile", (r) => r.p99]],
  });
  plot("link", samples, {
    title: "Servers’ use of the link", format: bitRate, least: 1e6,
    lines: [0, 1].map((from) => [`to ${sites[1 - from]}`, (r) => 8 * r.link[from]]),
  });
}
