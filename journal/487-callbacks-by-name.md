# 487. Callbacks by name

## The problem

One callback covers all of a directory's names and plain files. After a recall it is refused for 2 s, for as long as changes come. So one log file made every look-up beside it cost round trips.

## What was chosen

A server gives two sealed sets of subjects with an answer. The second leaves out the directory's entries:

| answer | rests on |
|---|---|
| a file's name, attributes or open | its `InodeSubject`, and the directory's `ShutSubject` |
| a free name | its `AbsenceSubject`, and the same |

The client takes the second set only while the primary refuses or recalls the first, and only for a question that it has had to ask three times. So a quiet directory still costs one callback, and a file that is read once costs none.

Having the client ask for one kind or the other was not built: for `fstat` or an open it does not know the directory. Always resting on names was a prototype. It would cost the primary a callback for every file that is read.

Three things needed care.

- **A holder gives names unannounced.** Granting a hold or a delegation touches the `ShutSubject`, which ends all narrow answers there at once. Files that are made under a hold then touch nothing new, so the main job's saves gain no subject.
- **A change that was written behind must meet no callback.** A client may keep a narrow one after its answer has died. So such changes touch no narrow subjects.
- **`NameSubject` could not be reused.** Its release is the answer to an announcement ([274](274-shared-directories.md)). An eviction would have passed for that answer. This was found by reading, not by a test.

## Figures

`test/caching/measure.py busy` times a miss by `stat` and a small read, at a centre 9 ms away, while another mount saves 20 times a second. These are mean milliseconds on a quiet machine: the median of three runs, and the worst.

| | before | after | kernel checks permissions, before | after |
|---|--:|--:|--:|--:|
| a quiet directory | 1.0 (1.1) | 1.2 (1.4) | 1.2 (1.3) | 1.1 (1.4) |
| one file there is overwritten | 50 (50) | 1.3 (1.4) | 70 (70) | 11 (11) |
| new files are made there | 50 (50) | 1.2 (2.9) | 71 (72) | 12 (21) |
| in a subdirectory of that | 1.3 (1.5) | 1.4 (7.7) | 13 (13) | 13 (35) |

In the worst run after the change, the machine's processors were kept waiting by their host for 184 s in all. The aim of twice the quiet time is met in the second column, and missed in the last.

## What is left

**Where the kernel checks permissions, `stat` still costs a trip for each busy directory on its path.** The kernel asks for each directory's attributes, in the same words as for the result, and exact times rest on all the entries.
The mount could compare the call's path with the directory's name. But a link or a bind mount elsewhere can end a path at any directory, so that would be a guess, and a wrong guess shows old times. It was not built.
This is a site's shared mount, whose servers are near, or a centre's with `--default-permissions`. `open` and `access` are not affected.

A listing of a busy directory is still not cached. A mount that itself keeps making names there takes no narrow callbacks.

## Costs

A change outside a hold touches one more subject for each name or file, which the primary remembers for 10 to 20 s. Making a name that another mount has been polling waits for a recall, as in a quiet directory.

`twinfs-test bench save` saved 60,000 small files with 512 writers on four mounts, before and after entries 485 to 490. It shows no difference beyond the noise, but did not fill the primary. These are files a second, with the range of three runs.

| | before | after |
|---|--:|--:|
| own directories | 8,390 (7,226 to 9,000) | 8,216 (8,133 to 8,356) |
| shared directories | 6,476 (5,299 to 6,741) | 6,469 (5,891 to 6,613) |

## Checks

`TestACacheNeverGivesAnOldAnswerInABusyDirectory` adds holds, delegations and range leases to the model of caches. It fails if any of five touches is left out: of the absence, of the inode, by a hold, by a delegation, or by a range lease.
It does not notice the loss of `dependencies.wide`, since no answer yet has both kinds. Nor does it write behind. The simulation finds `absence-outlasts-creation` in two seeds of four.
