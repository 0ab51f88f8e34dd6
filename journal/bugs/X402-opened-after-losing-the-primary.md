# X402: a full site can take a new file from a client that cannot report it (no fault of ours)

- **Found by** a developer, while working on related bugs.
- **Seen:** what is left of X401. A client loses the primary, and over 15 s later opens a newer file through another server. That file is deleted or replaced while a site is short of room, and reads then fail. So they do if one owner's files that are kept for silent clients pass that owner's quota by 512 MiB.
- **Cause:** an open tells the primary nothing, so such a client looks exactly like a dead one.
- **Tried:** waiting for every session, which is O9: one dead mount lets a user fill the grid from within a small quota. And keeping all that is older than the silence, which is X401's fix. The primary must either keep what comes and goes for a client that may be dead, or not.
- **Tried too:** keeping newer files as well, as far as their owners' allowances go. `TestX402...` then passed, but O9 came back in its own test: 15 of 47 saves within a quota of 16 MiB found the site full, and so did another user's. An allowance can be more than the room that is left.
- **Narrowed:** followers now pass its reports on ([X861](X861-reports-through-a-follower.md)), and before the open returns ([X1022](X1022-frozen-just-after-an-open-through-a-follower.md)). What is left is an open whose report does not get
  through within a second, as the client has no session or reaches no current server; one by a client with over 256 files open that falls silent within 2 s; and what passes an allowance. The primary has no word of those opens, and its room is finite.
- **Tried last:** failing an open that cannot be reported. That breaks the brief's fifth promise (PR8), that closed files can be read while writes are refused.
  With flagged opens failing too, a cut-off site served nothing from its stores, and three tests of cuts failed, `TestTheLeaseHoldersSiteIsCutOffFromEverything` among them.
  With only current opens failing, `TestX978...` did: a command could not read while commits stood still, as it can then get no session. Both were dropped.
- **Why no system can do better.** Take two runs. In one, a client that is cut off from the primary opens a file. In the other, that client is dead.
  1. The fifth promise requires that open to succeed, and no message of it can arrive. So the primary sees the same in both runs, and must act the same.
  2. The open could be of any file that the client's server knows, and that server may go on learning of new ones. So keeping the open file means keeping every file that is deleted while any client is silent.
  3. In the second run, users can make and delete files within their quotas without end. The room that this takes has no bound, and a full site refuses everyone's saves.

  So some deleted file has to go, and in the first run it may be the open one. What the reader gets is an error, never other bytes. No promise is broken: the fifth is about files that exist, and this one
  was deleted or replaced by someone who had the right to. NFS gives `ESTALE` in the same case even with no cut.
- **Test:** `TestX402...` in `internal/meta/sessions` pins that the deleted file stays while there is room, that it goes at a full site, and that a file with a name stays.
- **Attacked,** by reasoning: could the server that answers the open pin the file? Step 2 is too strong: a server that learns of new files is in touch with the primary, and could report for a client with no session. But one that is cut off knows every older file, a full site cannot keep them all, and the reader of a deleted file gets an error and loses nothing. The conclusion stands.
