// Making elements, and showing values. Text only ever becomes text, never markup.

const $ = id => document.getElementById(id);

// el("p.soft", {title: "x"}, "text", child) makes an element. Properties are optional, and false children are left out.
function el(kind, ...rest) {
  const [tag, ...classes] = kind.split(".");
  const node = document.createElement(tag);
  node.classList.add(...classes);
  if (rest[0]?.constructor === Object) Object.assign(node, rest.shift());
  return fill(node, ...rest);
}

function fill(node, ...children) {
  node.replaceChildren(...children.flat().filter(child => child));
  return node;
}

// A click is lost if what was pressed is replaced before it is released. So whatever redraws unasked waits for this.
async function betweenClicks() {
  while (document.querySelector("a:active, button:active")) await new Promise(resolve => setTimeout(resolve, 20));
}

function icon(name) {
  const space = "http://www.w3.org/2000/svg";
  const svg = document.createElementNS(space, "svg");
  svg.classList.add("icon", name);
  svg.ariaHidden = "true";
  svg.appendChild(document.createElementNS(space, "use")).setAttribute("href", "#i-" + name);
  return svg;
}

const button = (kind, onclick, ...children) => el("button" + kind, { type: "button", onclick }, ...children);

const iconButton = (name, label, onclick) => Object.assign(button(".plain", onclick, icon(name)), { ariaLabel: label, title: label });

const shownName = escaped => el("bdi", nameOf(escaped));

function sizeOf(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
  let unit = 0;
  for (; bytes >= 1000; unit++) bytes /= 1024;
  return bytes.toFixed(unit > 0 && bytes < 100 ? 1 : 0) + " " + units[unit];
}

const days = new Intl.DateTimeFormat(undefined, { dateStyle: "medium" });
const times = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });
const exactTimes = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium" });

function dateOf(time) {
  const date = new Date(time);
  return el("span", { title: exactTimes.format(date) }, days.format(date), el("span.time", ", " + times.format(date)));
}

const count = (n, thing) => `${n.toLocaleString()} ${thing}${n === 1 ? "" : "s"}`;

function lengthOf(milliseconds) {
  const [unit, length] = [["day", 86_400_000], ["hour", 3_600_000], ["minute", 60_000]].find(([, length]) => milliseconds % length === 0) ?? ["second", 1000];
  return count(Math.floor(milliseconds / length), unit);
}

const capitalised = word => word[0].toUpperCase() + word.slice(1);

// safetyOf says where a file is: its tone, a word or two, and a sentence. It says nothing until that is known.
function safetyOf({ sites, stale, described }) {
  const names = (sites ?? []).map(capitalised);
  if (stale) return ["warn", "May be stale", "This site is cut off, and a newer version may exist at the other."];
  if (names.length > 1) return ["good", "Both sites", `Safe at ${names.join(" and ")}.`];
  if (names.length === 1) return ["warn", names[0] + " only", `At ${names[0]} only, until it can be copied to the other site.`];
  return described ? ["bad", "No whole copy", "Neither site has all of it just now."] : null;
}

function whereOf(row) {
  const [tone, words, sentence] = !row.dir && safetyOf(row) || [];
  return tone && el("span.where." + tone, { title: sentence }, words);
}

// A Dialog is a form that says why when what it was asked to do fails. It opens again for that if it has been closed.
class Dialog {
  constructor(...title) {
    this.body = el("form", { onsubmit: event => event.preventDefault() });
    this.heading = el("h2", el("span", ...title), iconButton("close", "Close", () => this.close()));
    this.problem = el("p.notice.bad", { role: "alert" });
    this.node = el("dialog", { onclose: () => this.node.open || this.node.remove(), onmousedown: event => event.target === this.node && this.close() }, this.body);
    this.show().open();
  }

  open() {
    if (this.node.open) return;
    document.body.append(this.node);
    this.node.showModal();
  }

  show(...children) {
    fill(this.body, this.heading, this.problem, ...children);
    return this;
  }

  close() { this.node.close(); }

  async run(work, control) {
    this.problem.textContent = "";
    if (control) control.disabled = true;
    try {
      await work();
    } catch (error) {
      this.problem.textContent = error.message;
      this.open();
    }
    if (control) control.disabled = false;
  }

  button(kind, label, work) {
    return el("button" + kind, { onclick: event => { event.preventDefault(); this.run(work, event.currentTarget); } }, label);
  }

  // choices offers to cancel, or to do the work and close. A request cannot be called back, so the offer ends as the work begins.
  choices(kind, label, work) {
    const cancel = button("", () => this.close(), "Cancel"), begun = el("span.hint", { role: "status" }, "This goes on even if you close the box.");
    return el("p.buttons", cancel, this.button(kind, label, async () => {
      cancel.replaceWith(begun);
      try {
        await work();
      } finally {
        begun.replaceWith(cancel);
      }
      this.close();
    }));
  }
}
