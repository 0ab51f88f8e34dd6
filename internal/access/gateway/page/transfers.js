// Uploads and downloads, a few at a time, with their progress.

const transfersAtOnce = 3;
// A larger download is left to the browser, which writes it straight to disk and shows its own progress.
const largestInPage = 128 << 20;
// Only so many that are waiting or done are drawn, however many files are dropped.
const transfersShown = 50;

const transfers = { all: [], waiting: [], running: 0, drawing: false };

// A Transfer's state is waiting, running, done or failed.
class Transfer {
  constructor(direction, name, size, work) {
    Object.assign(this, { name, size, work });
    this.bar = el("progress", { max: Math.max(size, 1), ariaLabel: name });
    this.note = el("small");
    this.controls = el("span.buttons");
    this.node = el("li", icon(direction), el("div.grow", el("bdi", nameOf(encodeURIComponent(name))), this.bar, this.note), this.controls);
    transfers.all.push(this);
    this.queue();
  }

  set(state, tone, note, ...controls) {
    this.state = state;
    this.bar.hidden = state !== "running";
    this.note.className = tone;
    this.note.textContent = note;
    fill(this.controls, ...controls);
    drawTransfers();
  }

  get active() { return this.state === "waiting" || this.state === "running"; }

  queue() {
    this.abort = new AbortController();
    this.set("waiting", "", "Waiting", iconButton("close", "Cancel", () => this.set("failed", "", "Cancelled", this.again("Retry"))));
    transfers.waiting.push(this);
    queueMicrotask(startTransfers);
  }

  again(label, first) { return button(".small", () => { first?.(); this.queue(); }, label); }

  async run() {
    this.set("running", "", "", iconButton("close", "Cancel", () => this.abort.abort()));
    this.began = Date.now();
    this.progress(0);
    try {
      const { signal } = this.abort, cancelled = new Promise(resolve => signal.addEventListener("abort", resolve));
      const needsWholeToken = this.size > largestInPage && login.me.signedIn;
      await Promise.race([cancelled, needsWholeToken ? renew() : keepSignedIn()]);
      signal.throwIfAborted();
      await this.work(this);
    } catch (error) {
      const cancelled = error.name === "AbortError";
      this.set("failed", cancelled ? "" : "bad", cancelled ? "Cancelled" : error.message, this.again("Retry"));
    }
  }

  progress(bytes) {
    const seconds = (Date.now() - this.began) / 1000;
    this.bar.value = bytes;
    this.note.textContent = `${sizeOf(bytes)} of ${sizeOf(this.size)}` + (seconds > 1 ? ` · ${sizeOf(bytes / seconds)}/s` : "");
  }
}

function startTransfers() {
  while (transfers.running < transfersAtOnce && transfers.waiting.length > 0) {
    const next = transfers.waiting.shift();
    if (next.state !== "waiting") continue;
    transfers.running++;
    next.run().finally(() => { transfers.running--; startTransfers(); });
  }
}

function drawTransfers() {
  if (transfers.drawing) return;
  transfers.drawing = true;
  setTimeout(async () => {
    await betweenClicks();
    transfers.drawing = false;
    const inState = state => transfers.all.filter(t => t.state === state);
    const left = transfers.all.filter(t => t.active).length, failed = inState("failed").length;
    const title = [left && `${left} to go`, inState("done").length && `${inState("done").length} done`, failed && `${failed} not done`];
    const clear = () => { transfers.all = transfers.all.filter(t => t.active); drawTransfers(); };
    const shown = [...inState("running"), ...inState("failed"), ...[...inState("waiting"), ...inState("done").reverse()].slice(0, transfersShown)];
    fill($("transfers"),
      el("h2", el("span", { role: "status" }, "Transfers: " + title.filter(Boolean).join(", ")), iconButton("close", "Clear those that have ended", clear)),
      el("ul.items", shown.map(t => t.node)),
    ).hidden = transfers.all.length === 0;
  }, 50);
}

addEventListener("beforeunload", event => transfers.all.some(t => t.active) && event.preventDefault());

// upload never replaces a file unless the user says so, and then only the version that they were asked about.
function upload(file, path, whenSaved) {
  let replacing = null;
  new Transfer("up", file.name, file.size, async transfer => {
    // Asking first spares sending a large file in vain. The condition has the last word.
    const old = await send("HEAD", path, { signal: transfer.abort.signal }).catch(() => null);
    const etag = old?.headers.get("ETag");
    if (old && !etag) throw new Error("A folder has that name.");
    if (etag && etag !== replacing) {
      const { leadsTo } = await whatHas(path) ?? {};
      const question = leadsTo
        ? `This name is a symbolic link to ${nameOf(leadsTo)}. That file would be replaced, and be among the earlier versions there.`
        : "A file with this name is already there. If replaced, it becomes an earlier version.";
      return transfer.set("failed", "warn", question, transfer.again("Replace", () => { replacing = etag; }));
    }
    const condition = etag ? { "If-Match": etag } : { "If-None-Match": "*" };
    const sites = await withLogin(() => put(transfer, file, path, { ...condition, "X-OC-Mtime": Math.floor(file.lastModified / 1000) })).catch(error => {
      throw error.status === 412 ? new Error("Nothing was saved: another file has just taken that name, or a link that leads nowhere has it.") : error;
    });
    const [tone, , sentence] = safetyOf({ sites, described: true });
    transfer.set("done", tone, sentence);
    whenSaved();
  });
}

// put uses XMLHttpRequest, since fetch does not tell how far an upload has got.
function put(transfer, file, path, headers) {
  return new Promise((resolve, reject) => {
    transfer.abort.signal.throwIfAborted();
    const request = new XMLHttpRequest();
    request.open("PUT", path);
    for (const [name, value] of Object.entries(headers)) request.setRequestHeader(name, value);
    request.upload.onprogress = event => transfer.progress(event.loaded);
    // From here on it may be saved whatever the user does.
    request.upload.onload = () => transfer.set("running", "", "Making it safe…");
    request.onabort = () => reject(transfer.abort.signal.reason);
    request.onerror = () => reject(new Failure(0, "", ""));
    request.onload = () => request.status < 300
      ? resolve(request.getResponseHeader("Twinfs-Sites").split(",").filter(Boolean))
      : reject(new Failure(request.status, request.getResponseHeader("Twinfs-Error"), request.responseText));
    transfer.abort.signal.onabort = () => request.abort();
    request.send(file);
  });
}

// uploadDropped walks what has been dropped, making its folders.
async function uploadDropped(entry, dir, whenSaved) {
  const path = join(dir, encodeURIComponent(entry.name));
  try {
    if (entry.isFile) return upload(await new Promise(entry.file.bind(entry)), path, whenSaved);
    await send("MKCOL", path).catch(error => { if (error.status !== 405) throw error; });
    whenSaved();
    const reader = entry.createReader();
    for (let some; (some = await new Promise(reader.readEntries.bind(reader))).length > 0;) {
      for (const child of some) await uploadDropped(child, path, whenSaved);
    }
  } catch (error) {
    new Transfer("up", entry.name, 0, async transfer => transfer.set("failed", "bad", error.message));
  }
}

// download asks before it takes a copy that may be stale.
function download(path, row, action = "download") {
  const name = unescaped(row.name);
  let stale = "refuse";
  new Transfer("down", name, row.size, async transfer => {
    const address = addressFor(path, action, { stale }), large = row.size > largestInPage;
    let response;
    try {
      // One byte shows whether the browser's own download, which could not say why, would fail.
      response = await send("GET", address, { signal: transfer.abort.signal, headers: large ? { Range: "bytes=0-0" } : {} });
    } catch (error) {
      if (error.word !== "stale") throw error;
      return transfer.set("failed", "warn", "This copy may be out of date.", transfer.again("Download anyway", () => { stale = "accept"; }));
    }
    const flagged = response.headers.get("Twinfs-Stale") === "1";
    if (large) {
      el("a", { href: address, download: name }).click();
    } else {
      await saveFrom(response, transfer);
    }
    transfer.set("done", flagged ? "warn" : "", (large ? "See your browser's downloads." : "Downloaded.") + (flagged ? " It may be out of date." : ""));
  });
}

async function saveFrom(response, transfer) {
  const parts = [], reader = response.body.getReader();
  transfer.size = Number(response.headers.get("Content-Length"));
  transfer.bar.max = Math.max(transfer.size, 1);
  for (let bytes = 0, part; !(part = await reader.read()).done;) {
    parts.push(part.value);
    transfer.progress(bytes += part.value.length);
  }
  // The type keeps it from being shown as a page of this origin.
  const href = URL.createObjectURL(new Blob(parts, { type: "application/octet-stream" }));
  el("a", { href, download: transfer.name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
