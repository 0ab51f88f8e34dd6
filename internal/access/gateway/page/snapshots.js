// Snapshots: finding a path in them, and putting it back.

const snapshotsDir = ".twinfs-snapshots";

// splitAtSnapshot takes apart a path that leads through one. The name is undefined if the path ends at their list.
function splitAtSnapshot(path) {
  const names = path.split("/"), at = names.map(unescaped).indexOf(snapshotsDir);
  return { name: names[at + 1], now: names.toSpliced(at, 2).join("/") || "/" };
}

function snapshotNotice(path) {
  const { name, now } = splitAtSnapshot(path);
  return el("p.notice.good", { role: "status" }, name ? ["This is the snapshot ", el("b", shownName(name)), ", which cannot be changed. "] : "These are the project’s snapshots. ",
    link(now, () => go(now), "Go to the present"));
}

function whatSnapshotsKeep({ schedule, total }) {
  const rules = schedule.map(([every, keep]) => `every ${lengthOf(every).replace(/^1 /, "")}, kept for ${lengthOf(keep)}`);
  return `This project has ${total > 0 ? count(total, "snapshot") : "no snapshots"}.` + (rules.length > 0 ? ` It gets one ${rules.join(", and one ")}.` : "");
}

// snapshotsOf is the part of a dialog that lists what each snapshot has at a path, whether or not anything is there now.
// It fills itself in. A failure is shown too, so that it cannot pass for there being none.
function snapshotsOf(path, dialog) {
  const part = el("div.parts", el("p.soft", "Looking in the snapshots…")), all = [];
  const browse = (to, label) => button(".small", () => { dialog.close(); go(to); }, label);
  const facts = ({ has, same, problem }) =>
    problem ?? (!has ? "nothing at this path" : has.dir ? "Folder" : sizeOf(has.size) + (same ? " · the same as now" : ""));
  const item = (project, one) => el("li",
    el("div", shownName(one.name), el("small", dateOf(one.taken), " · " + facts(one))),
    !one.has ? browse(join(join(project, snapshotsDir), one.name), "Look elsewhere in it")
      : one.has.dir ? browse(one.path, "Open") : iconButton("down", "Download", () => { dialog.close(); download(one.path, one.has); }),
    one.has && !one.same && dialog.button(".small", "Restore", async () => { await restoreSnapshot(one.path, one.has); dialog.close(); }));
  const showMore = async before => {
    const answer = await ask(path, "snapshots", { stale: "accept", before });
    all.push(...answer.snapshots.map(one => item(answer.project, one)));
    await betweenClicks();
    fill(part, !answer.project ? el("p.hint", "Only projects have snapshots, and this is in none.") : [
      all.length > 0 && el("h3", "In snapshots"), answer.stale && staleNotice(), all.length > 0 && el("ul.items", all),
      answer.next && dialog.button("", "Show older snapshots", () => showMore(answer.next)),
      el("p.hint", whatSnapshotsKeep(answer)),
      answer.spent === true && el("p.notice.warn", "Its allowance for snapshots is spent, so a new scheduled one lasts only until the next."),
    ]);
  };
  part.filled = showMore("").catch(error => fill(part, el("p.notice.warn", "The snapshots could not be listed. " + error.message)));
  return part;
}

function showSnapshots(path) {
  const dialog = new Dialog("Snapshots");
  dialog.show(snapshotsOf(path, dialog));
}

// restoreSnapshot takes a path in a snapshot. It asks first if anything is at that place now.
async function restoreSnapshot(path, row) {
  const { name, now } = splitAtSnapshot(path);
  const putBack = async query => {
    const { restored, left, why } = await (await post(path, "restore-snapshot", query).finally(refresh)).json();
    if (left > 0) throw new Error(`Of the files and folders, ${restored.toLocaleString()} came back, but ${left.toLocaleString()} could not, nor anything in them. ${why[0] ?? ""}`);
    if (here().includes(snapshotsDir)) go(row.dir ? now : parentOf(now));
  };
  const present = await whatHas(now);
  if (!present && await putBackIfFree(putBack)) return;
  const warning = await linksAtStake(now, present), dialog = new Dialog("Replace ", shownName(now.split("/").at(-1) || "/"), "?");
  dialog.show(
    !isFolder(present) ? whatIsReplaced(present)
      : !row.dir ? el("p", "A folder has this name now. It will be moved aside with all that is in it, and have “.before-restore” added to its name.")
      : el("p", "This folder may have newer files. All that ", shownName(name), " has will be put back over them. Those that it lacks will stay. ",
        "A folder that has taken the name of a file, or of a folder with other permissions, may be moved aside, and have “.before-restore” added to its name."),
    warning,
    el("p.hint", "What is replaced can be brought back, usually for seven days."),
    dialog.choices(".primary", "Replace", () => putBack()));
}

// restoreAtOnce is restoreSnapshot for where no dialog is open to show a failure.
function restoreAtOnce(path, row) {
  const dialog = new Dialog("Restoring ", shownName(row.name));
  dialog.run(async () => { await restoreSnapshot(path, row); dialog.close(); });
}
