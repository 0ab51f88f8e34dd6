// What can be done with one file or folder. Each takes its path and its row.

// actionsFor lists them: an icon, a label, and what to call.
function actionsFor(path, row) {
  const { linkExpires, linkDays } = login.me;
  return [
    !row.dir && ["down", "Download", () => download(path, row)],
    ...linkExpires ? [] : [
      linkDays > 0 && !row.frozen && ["link", "Share a link", () => askToShare(path, row)],
      ...row.frozen ? [["clock", "Restore", () => restoreAtOnce(path, row)]] : [
        !row.dir && ["clock", "Earlier versions", () => showVersions(path, row)],
        ["pen", "Rename", () => askToRename(path, row)],
        ["bin", "Delete", () => askToDelete(path, row)],
      ],
    ],
  ].filter(Boolean);
}

function factsOf(row) {
  const [tone, , sentence] = !row.dir && safetyOf(row) || [];
  return el("p.soft", !row.dir && sizeOf(row.size) + " · ", "Modified ", dateOf(row.modified), tone && el("br"), tone && el("span.where.wraps." + tone, sentence));
}

function showActions(path, row) {
  const dialog = new Dialog(shownName(row.name));
  dialog.show(factsOf(row), el("div.menu", actionsFor(path, row).map(([picture, label, act]) =>
    button(picture === "bin" ? ".bad" : "", () => { dialog.close(); act(); }, icon(picture), label))));
}

// askForName calls use with the escaped name. WebDAV has several statuses for one that is taken.
function askForName(title, label, name, use) {
  const dialog = new Dialog(title);
  const input = el("input", { value: name, ariaLabel: "Name", spellcheck: false, autocapitalize: "off" });
  dialog.show(input, dialog.choices(".primary", label, () => use(checkedName(input.value)).catch(error => {
    throw error.status === 405 || error.status === 412 ? new Error("That name is taken.") : error;
  })));
  input.focus();
  input.setSelectionRange(0, name.lastIndexOf(".") > 0 ? name.lastIndexOf(".") : name.length);
}

function askForFolder(dir) {
  askForName("New folder", "Create", "", async name => {
    await send("MKCOL", join(dir, name));
    refresh();
  });
}

function askToRename(path, row) {
  askForName("Rename", "Rename", unescaped(row.name), async name => {
    if (unescaped(name) === unescaped(row.name)) return;
    const to = join(parentOf(path), name);
    await send("MOVE", path, { headers: { Destination: to, Overwrite: "F" } });
    path === here() ? go(to) : refresh();
  });
}

function askToDelete(path, row) {
  const dialog = new Dialog("Delete ", shownName(row.name), "?");
  dialog.show(
    el("p", row.link ? "The symbolic link, but not what it leads to," : row.dir ? "The folder and everything in it" : "The file", " will be deleted at both sites. “Deleted files” can bring it back, usually for seven days."),
    dialog.choices(".danger", "Delete", async () => {
      try {
        await send("DELETE", path);
        if (path === here()) go(parentOf(path));
      } catch (error) {
        if (!row.dir || row.link || /nothing was deleted/i.test(error.message)) throw error;
        throw new Error(error.message + " Part of what it had may be gone. Open the folder, or one in it, and “Deleted files” there lists what that has lost.", { cause: error });
      } finally {
        refresh();
      }
    }));
}

function askToShare(path, row) {
  const dialog = new Dialog("Share ", shownName(row.name)), longest = login.me.linkDays * 24;
  const hours = [1, 24, 7 * 24, 30 * 24, 90 * 24].filter(h => h < longest).concat(longest);
  const lifetime = el("select", { ariaLabel: "How long" }, hours.map(h => el("option", { value: h + "h" }, "For " + (h < 24 ? count(h, "hour") : count(h / 24, "day")))));
  lifetime.selectedIndex = Math.min(2, hours.length - 1);
  const made = el("div"), existing = el("ul.items");

  const withdraw = link => async () => {
    await post(path, "withdraw", { id: link.id });
    if (made.dataset.id === link.id) fill(made);
    await list();
  };
  const list = async () => {
    const answer = await ask(path, "links");
    fill(existing, answer.links.map(link => el("li",
      el("div", "Until ", dateOf(link.expires), el("small", link.id === made.dataset.id && "The link above · ", "Made by " + link.by, link.path !== answer.path && `, and works only at ${link.path}`)),
      dialog.button(".small", "Withdraw", withdraw(link)))));
  };
  const create = async () => {
    const link = await (await post(path, "share", { for: lifetime.value })).json();
    const address = el("input", { value: link.url, readOnly: true, ariaLabel: "The link", onfocus: () => address.select() });
    address.setAttribute("form", "none"); // in the dialog's form, Enter would make another link
    const copy = dialog.button("", "Copy", async () => { await navigator.clipboard.writeText(link.url); copy.textContent = "Copied"; });
    fill(made, el("p.buttons", address, copy), el("p.hint", "Copy it now: it cannot be shown again.")).dataset.id = link.id;
    address.focus();
    await list();
  };
  dialog.show(
    el("p.soft", `Anyone who has the link can read ${row.dir ? "all that you can in this folder, now or later" : "this file"}, without signing in. It stops working if you lose access, or if it is renamed. A restore can end it too.`),
    el("p.buttons", lifetime, dialog.button(".primary", "Create link", create)), made, existing);
  dialog.run(list);
}

// showVersions is of one file or, for a folder, of the files that have been deleted from it.
function showVersions(path, row) {
  const dialog = row.dir ? new Dialog("Deleted files") : new Dialog("Earlier versions of ", shownName(row.name));
  const dir = row.dir ? path : parentOf(path), all = [], inSnapshots = snapshotsOf(path, dialog);
  const item = version => el("li",
    el("div", row.dir ? shownName(version.name) : exactTimes.format(version.modified),
      el("small", (version.link ? "Symbolic link" : version.dir ? "Folder" : sizeOf(version.size)) + " · ", row.dir ? "deleted " : "replaced ", dateOf(version.until))),
    !version.dir && !version.link && iconButton("down", "Download", () => { dialog.close(); download(join(dir, version.label), version, "earlier"); }),
    dialog.button(".small", "Restore", async () => { await restore(dir, version); dialog.close(); }));
  const lookIn = (folder, label) => button(".small", () => { dialog.close(); showVersions(folder, { dir: true }); }, label);
  const showMore = async () => {
    const answer = await ask(path, "versions", { stale: "accept", after: unescaped(all.at(-1)?.label ?? "") });
    all.push(...answer.versions);
    await inSnapshots.filled; // so that the buttons do not move once they are shown
    dialog.show(
      answer.stale && staleNotice(),
      all.length > 0 ? el("ul.items", all.map(item)) : !inSnapshots.querySelector("li") && el("p.soft", row.dir ? "None of yours are listed in this folder." : "None of yours are listed under this name."),
      answer.more && dialog.button("", "Show older ones", showMore),
      answer.remade && el("p.hint", "An earlier folder named ", shownName(answer.remade.split("/").at(-1)), " was deleted, with what it had. ", lookIn(parentOf(answer.remade), "Show it")),
      !row.dir && el("p.hint", "If it has been renamed or moved, look for its old name among that folder’s deleted files. ", lookIn(dir, "Deleted files")),
      el("p.hint", whatIsKept(answer)),
      inSnapshots);
  };
  dialog.run(showMore);
}

function whatIsKept({ trash, keepsVersions }) {
  if (trash === undefined) return "";
  if (trash === 0) return "There is no trash here. What is deleted or replaced here, or through WebDAV or S3, is kept for seven days while there is room, and so is what is replaced in an outage.";
  const time = lengthOf(trash);
  return keepsVersions
    ? `This project keeps deleted files and earlier versions for ${time}.`
    : `This project keeps deleted and replaced files for ${time}, but not what a program overwrites in place.`;
}

// putBackIfFree reports whether it did. Something may have been saved since the name was seen to be free.
const putBackIfFree = putBack => putBack({ replace: "no" }).then(() => true, error => { if (error.status !== 412) throw error; });

// whatIsReplaced is for anything but a folder. It takes the answer of whatHas.
function whatIsReplaced(now) {
  if (!now) return el("p", "Something has this name now. It has only just been saved.");
  if (now.link) return el("p", "A symbolic link has this name now. It will be replaced, but not what it leads to.");
  return el("p", "A file has this name now. It was last changed ", dateOf(now.modified), ", and will become an earlier version.");
}

// linksAtStake warns that a link belongs to the file that is replaced. A folder's files are not asked about.
async function linksAtStake(path, now) {
  if (!(login.me.linkDays > 0) || now?.link) return null;
  const links = now && !now.dir && await ask(path, "links").then(answer => answer.links, () => null);
  if (!links) return el("p.hint", "A link that shares what is replaced may stop working.");
  return links.length > 0 && el("p.notice.warn", `It is shared by ${count(links.length, "link")}, which may stop working. If so, share it again afterwards.`);
}

const isFolder = now => now?.dir && !now.link;

// restore asks first if something has the name now.
async function restore(dir, version) {
  const putBack = query => post(join(dir, version.label), "restore", query).finally(refresh); // part of a folder may be back even so
  const now = await whatHas(join(dir, version.name));
  if (!now && await putBackIfFree(putBack)) return;
  if (version.dir || isFolder(now)) throw new Error("Something else has that name now. Rename it first.");
  const warning = await linksAtStake(join(dir, version.name), now), dialog = new Dialog("Replace ", shownName(version.name), "?");
  dialog.show(
    whatIsReplaced(now), warning,
    dialog.choices(".primary", "Replace", () => putBack()));
}
