# 400. Checking the tests that changed since 0.3.0

*2027-01-09.* A test may be replaced only if it was wrong, and only by one as strict. Someone who wrote none of the changes read each hunk that took a line out of a test, a judge, a fault or `.ci`, from 39cf0818 to 304973d4.
New tests were not read, unless they were changed again. Nor were the scripts of `test/finds` that went with their fixes. Verdicts are by reading, except where a run is named.

## Weaker, and put back

| change | what was lost | now |
|---|---|---|
| The kernel checks permissions by default | The guards of watches, FIFOs and planted names ran only on a mount without those checks, which is no longer the default | They run both ways, and pass |
| `shownTimesAreSaved` appends, where it overwrote | A large overwrite's times were not checked | They are, unless its upload is slow. The overwrite that is left open is X3390, which is marked |
| X3008's set-up was mended, since it passed with no fix | Its limit also rose from 4 s, which is the promise, to 5 | 4 s |

## Weaker, and left

| change | why |
|---|---|
| The simulation's judge lets a save wait up to ten minutes more | Release 0.3.0 already promised that a save waits for its copy to come back. The time counts only while some blob could have no source. It excused every save in that time. **It now looks at the save's own file, but [has other gaps](423-checking-the-next-tests-that-changed.md).** Reads, and real grids, keep the old limit |
| `TestAStolenAccount...` was split | Root must still recover every file, and copy nothing in the plain cases. That a project's owner can is X3076, which is marked and listed. A restore no longer undoes renames, by design |
| `TestO6ServersThatRunInTurns...` | Five saves in one period became 50 in ten, and one in each. Its commit says that 0.3.0 missed the old count for 8 seeds of 60, which was not repeated here. The membership is watched ten times as long |
| The old disks' test gives `--force` | Its mounts lost power, and cannot be told from ones that are cut off (X3476). That bug's test finishes without force |
| A slow look-up through a gate also asks its directory for the flag | The manual says to ask there, and every failed call by name now does. A wrong answer with no flag still fails |

## Another contract, checked as closely

- **Both `TestU5...`** are newer than 0.3.0. They first kept out whatever had been deleted before a pause, which lost the files of a removal that paused (X3075). Spent journals and locks must still stay deleted, and the rest must come back.
- **`TestASaveFailsIfASiteHasNoStores...`** now demands `EROFS` too. The site's name moved from the error to the status, where it is checked.
- **`TestJ6...`** demanded that a `stat` saves an overwrite, which saved half of a rewrite (X3190). It now demands that `cp -u` gets the new contents, and is no longer marked.
- **Restores.** The models compare contents where they compared inodes, and another test counts blobs. A closed directory stays closed, so X3154's test, which demanded a leak, went. A path inside one is refused (A34). Each step is still sent twice. The audit is stricter.
- **Snapshots beyond an allowance** last their week, and the counts are exact.
- **The ballast** stays through a probe. `TestS2...` removes it by hand, and so still tests a store with no byte free.
- **Relays, S3's pruning, `versions discard`, `--shorten` and `restore --lose`** each assert the new value exactly.
- **The browser** restores a folder with its files in one step, and the contents are still read.
- **The catalog's model** gives inline bytes a second turn, and the protocol's simulation uses the real count of copies. Those are stand-ins for repair, and no judge changed.

## As strict, or stricter

- **`TestAllOfAnLDAPDirectory...`** makes one more call, and compares the same lists.
- **The whole-grid simulation** judges each `fsync` too, every piece, and only machines that are up, and has files that stay open. Planted bugs follow moved code. Seeds now give other histories.
- **`.ci`** runs the open bugs' tests, and may no longer skip the upgrade. After six minutes it goes on beside the last seeds, but still waits for them, and their failure still fails it.
- **`test/leases`** is unchanged.
- **X1095** tries both of Pebble's errors, with no compaction to race with. **X3044** and **X3475** were changed so that they fail without their fixes.
- **Tests of protocol 5** went with it. `TestSealsCoverEveryField` covered a grant's hidden ranges, until those went too.
- **X1490** failed in CI, as its set-up looked for inline bytes in an earlier reply than the one that it used. It now looks in that one, and its checks are the same. **X3022** only runs in a process of its own.
- **X3471's unit test** became X3592's: a shortage of stores must still refuse an open, and no longer an open file's writes.
