# X402: a full site can take a new file from a client that cannot report it (open)

- **Found by** a developer, while working on related bugs.
- **Seen:** what is left of X401. A client loses the primary, and over 15 s later opens a newer file through another server. That file is deleted or replaced while a site is short of room, and reads then fail. So they do if one owner's files that are kept for silent clients pass that owner's quota by 512 MiB.
- **Cause:** an open tells the primary nothing, so such a client looks exactly like a dead one.
- **Tried:** waiting for every session, which is O9: one dead mount lets a user fill the grid from within a small quota. And keeping all that is older than the silence, which is X401's fix. The primary must either keep what comes and goes for a client that may be dead, or not.
- **Tried too:** keeping newer files as well, as far as their owners' allowances go. `TestX402...` then passed, but O9 came back in its own test: 15 of 47 saves within a quota of 16 MiB found the site full, and so did another user's. An allowance can be more than the room that is left.
- **Narrowed:** followers now pass its reports on ([X861](X861-reports-through-a-follower.md)). What is left is a client that loses the followers too, or freezes, within 2 s of that open; one that has no session, or
  reaches no current server as it opens its only file ([X536](X536-frozen-just-after-a-first-open.md)); and what passes an allowance. The primary has no word of those opens, and its room is finite.
- **Left to try:** have such an open wait for its report, and fail without it. That would refuse reads that now almost always succeed, at a cut-off site too.
- **Test:** `TestX402AFullSiteKeepsWhatAClientOpenedAfterItLostThePrimary`, expected to fail.
