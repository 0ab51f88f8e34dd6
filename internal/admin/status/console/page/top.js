// The busiest users, centres and mounts, as `twinfs top` has them.

import { bytes, byId, html, show } from "./parts.js";

const pollEvery = 5000, patience = 10_000;
const kinds = { users: "User", centres: "Centre", mounts: "Mount" };

let view = {};

const line = (cell, ...texts) => html("tr", {}, texts.map((text) => html(cell, {}, text)));

function draw() {
  const top = view.by?.[byId("top-by").value];
  byId("top").hidden = !top && !view.error;
  show("top-rows", Object.entries(kinds).filter(([kind]) => top?.[kind].length).map(([kind, title]) => html("tbody", {},
    line("th", title, "Requests", "Bytes saved", "Deletions"),
    top[kind].map((row) => line("td", row.name, row.requests.toLocaleString("en"), bytes(row.bytes), row.deletions.toLocaleString("en"))))));
  show("top-note", view.error ? `Not known: ${view.error}.` : top?.silent_servers ? `These servers gave no counts: ${top.silent_servers.join(", ")}.` : "");
}

async function poll() {
  try {
    view = await (await fetch(new URL("top.json", location.origin + location.pathname), { signal: AbortSignal.timeout(patience) })).json();
  } catch {
    view = { error: "the console does not answer" };
  }
  draw();
  setTimeout(poll, pollEvery);
}

byId("top-by").addEventListener("change", draw);
poll();
