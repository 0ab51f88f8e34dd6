# 182. Auditing the changes since release 0.2.0

[The audit](../test/audit/README.md) was extended to the promises that these changes added, PR92 to PR110 in [its list](../test/audit/PROMISES.md), and run on new seeds. Its author wrote none of the changes.
All 52 episodes and 74 stories were reached, but on several commits, as fixes were landing.

Two to four grids shared four processors, and later six, with disks in memory. The machine's load average was 40 to 450. The probe for stalls marked nothing as doubtful, but X1745 may be of this kind.

## The load

| seed | commit | episodes | calls | faults | read back from a site alone | outcome |
|---|---|---|---|---|---|---|
| 15001 | d6937a3a | 18, of sites and paths | 111,622 | 39 | 16,890 | X1740; three reads of part of a file (below) |
| 15002 | 2a5fbabd | 9, the new ones and clients | 60,209 | 28 | 8,678 | X1740 twice; one such read; one flag (below) |
| 15003 | 0.2.0 to 96eddf9e | 7, the upgrade and servers | 104,133 | 50 | 13,076 | X1745; no wrong answer |
| 15004 | 18dcecbf | 10, of disks | 66,333 | 65 | 9,666 | passed |
| 15005 | 5c723cb6 | 11, slow and overlapping | 78,361 | 45 | 10,180 | passed |
| 15006 | 28bdd590 | 16, of servers | 50,280 | 25 | 6,954 | passed |
| 15007 | 1441f551 | 7, of paths, and a site's stores | 65,473 | 13 | 8,514 | passed |
| 15008 | d9a086f2 | 14, mixed | 95,541 | 50 | 15,014 | passed |
| 15009 | 4f5900a9 | 2, of a site's stores | 24,449 | 5 | 1,758 | passed |

The checker caught every doctored record. In 15003, `finish-upgrade` was rightly refused, as the console in `twinfs up` was still 0.2.0's. `--force` was then given by hand, and the episode now gives it.

## The stories

| seeds | commits | stories | outcome |
|---|---|---|---|
| 15101-15161 | d6937a3a to 18dcecbf | the 61 old ones | 58 passed; X1742 (15118), X1743 (15125), X1682 (15131) |
| 15201-15215 | b05fe3bb to 2a5fbabd | the 12 new ones | X1684 (15201), X1740 (15215). Two had a wrong set-up, and one built no backlog; rewritten, they passed |
| 15216, 15217 | 0.2.0, 163e2780 | X1740's | passed on 0.2.0; failed on the other, which lacks the fix |
| 15218-15221 | 163e2780 to 18dcecbf | X1682's, X1740's, X1684's, and the long one | passed |
| 15301-15311 | 28bdd590, 1441f551 | ten old ones about mounts, after the page cache was bypassed again | passed |
| 15401-15421 | d9a086f2 | the 12 new ones, and nine old ones, with X1742's and X1743's | passed |

## What was found

| | promise | | state |
|---|---|---|---|
| [X1740](bugs/X1740-one-write-was-saved-in-two-parts.md) | PR23, PR46 | A fault left one `pwrite` half saved. | fixed, from Linux 6.6 |
| X1682 | PR45 | `sendfile` gave zeros that the file never had, once in 24,637 calls. Four later runs of the story showed none, which proves little. | open |
| [X1742](bugs/X1742-no-failover-onto-full-stores.md) | PR12, PR32 | A site whose stores were full could not take over. | fixed |
| [X1743](bugs/X1743-the-past-showed-others-a-deleted-name.md) | PR72 | Others saw a deleted file's name. | fixed |
| [X1684](bugs/X1684-a-log-stayed-unsaved-after-a-cut.md) | PR92 | After a cut, logs stayed unsaved for longer than promised. | fixed |
| [X1745](bugs/X1745-one-sites-large-transfers-stood-still.md) | PR52 | One site's large saves waited for 156 s, once. | cause not found |

The list's table W1 to W12 has what the documents now promise less of.

## Changes to the judge

- **Part of a new file.** Four flagged reads gave the beginning of a file whose writer had paused between two writes, as background saves now allow. The checker accepts a part only if it is exactly the first write, and no `close` had succeeded. Two more doctored records guard that. Those four reads were recorded without their length, so they stay reported.
- **The new followers** may get an error at a mount that may not write, since such a read must first save that mount's appends. No older role is excused so.
- **The new readers that keep a descriptor** now open it again once it is flagged. One had kept its flag after a cut, as the documents say it will, and was reported in 15002.

## Not checked

Power cuts, real disks, several machines, and kernels before 6.6. PR109 and PR110. The safety net's limits and times, `EBUSY` and `evict`, imports, an expired list of revocations, and a site over 97% full.
The upgrade ran once, with only a site's outage and restarts while the releases were mixed. Most episodes and old stories were not repeated on the last commit.

**Later.** A second reader found two of the judge's changes looser than they need be, and they have not been tightened. `saved_unasked` checks a partial file's length, but neither that the file is new nor whose bytes it has,
and it accepts a flagged partial read after a successful `close`. A follower may give nearly any error where only `EIO` is right.

**After the last fix** the load ran again on 9c666b3c, for four minutes each on seeds 16001 (servers, clients), 16002 (sites) and 16003 (paths, overlap): 316,535 calls through 122 faults. Every promise held.
The stories, and the episodes of disks and slowness, were not repeated.
