# 288. A shorter manual

*2027-01-08.*

**Problem.** The README, the changelog and `docs/` had grown back to 35,800 words. The goal is under 30,000, with no fact lost.

| option | outcome |
|---|---|
| Drop articles and verbs | No. The pages are already dense. |
| Cut limits and exceptions | No. They say where the promises stop. |
| Cut what `--help`, an error or another page says | Done. It was not enough. |
| Put the encodings beside their code | Done, for 2,550 words, which are moved and not saved: [a metadata server's](../internal/meta/FORMAT.md) and [a store's](../internal/store/disk/FORMAT.md). They must be kept current, so they are not in the journal. |

The rest of this entry is design detail that left the operators' pages.

## When a copy counts, and when it is deleted

The primary's *catalog* learns of a copy from a store's receipt, or from its *inventory*, the list of what is on its disk. It compares the inventories with its own index all the time.
A copy that the disk lacks is made again. One that the index lacks is verified and taken back if a file needs it, and is otherwise an *orphan*.

A copy counts only while its store is up with a sound disk, and only if the store has made or listed it since it last started. After a clean restart only the newest copies need comparing; with any other disk, all do.

A copy is deleted only when all of these hold:

- It has been unwanted for `grace` (30 s), and either no file uses it or enough other copies have just been read through.
- No client has it open, or may yet commit it. A dead client delays that until `session_autoclose` (10 minutes), unless a site is running out of room.
- Its site is in sync, and has whatever replaces it, unless the store is short of room.
- The catalog cannot be behind that site's disks. After a restore or a forced promotion, or if a store remembers a history that the voters have forgotten, nothing is deleted there until `twinfs node release`.

An orphan that nothing accounts for is also kept for `orphan_grace` (30 days).

## How a site catches up

A missing copy is queued when it is found or when the file is saved, so nothing is scanned for. A returning metadata server catches up from the journal or, after a long absence,
fetches the keys that changed. Only an empty disk needs the whole namespace. Spare copies are removed last. `twinfs-test figures catch-up-cost` measures the cost.

## Space

`twinfs-test figures space` checks that space comes back after deletions. It allows each metadata server 128 MiB for its journal and a small namespace, a goal that the last run missed by 2%.
