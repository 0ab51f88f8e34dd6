# 120. The last try, and the flag after a heal

*2027-01-05.*

[Following stale paths again](063-changes-after-stale-look-ups.md) left two known wrong answers. `TestCallsThatAHealOvertakes` now shows them, and a third.

## A stat, and then the flag

A `stat` cannot carry the flag, so the program asks in a second call. If the cut healed between the two, an old answer was followed by `0`.

Promise 2 was never at risk: nothing stale is cached, by the kernel or by the mount, and an open follows its path again. Promise 5 and rule 3 were broken, in two ways.

**The last step was stale, and the request after it was current.** That request names only the inode. So `stat` gave today's attributes of a file that had since lost
the name, and `user.twinfs.stale` itself said `0` of it. Only opens, changes and look-ups followed a stale path again. Now every question by path does: `stat`, `access`,
`readlink`, `getxattr` and `listxattr`. `fstat` does not, as it means the file that is open.

**All of the call was stale, and the flag was read after the heal.** All 8 of the test's readers saw that.

- *Remember it on the node.* `ENOENT` has no node, and one reader's question would clear another's mark.
- *Keep the whole mount's flag up for a second after its last stale answer.* This was built first, since it also serves `stat f; getfattr f`, which is two processes.
  It failed 26 of 27 seeds of the simulation, rightly: a program that had just made a change was still told that its answers might be stale.
- *Keep it for the thread that had the answer,* until that asks, or has a current answer in another call, or a second has passed. This was built next, and passed the simulation.
  But on a real grid one call in the table of faults was flagged just after a fault had ended. Go moves a program between threads, so we infer that it was told another task's flag.
- **The same, but only for a question about that file or its directory,** by inode or by name. An open leaves none, as its handle has the flag.

So a `0` covers the thread's previous call there, if the two took under a second together. Another process's question is about its own answer only.
A regular file's descriptor keeps its own flag, which needs no clock and is not affected.

## The last try

The kernel follows a path again after `ESTALE`, once. A create that had lost a race was protected on that last try: it took no flagged answer, and its name was
[reserved](082-creating-outside-the-lock.md). One that was sent back by a stale path was not, so an ordinary race then gave the program `ESTALE`. That happened to 9 of the test's 32 opens.

We had tied the protection to one *reason* for `ESTALE`. It belongs to the `ESTALE` itself: **whatever sends a change back, its next try is its last.** That also
covers a second cut during the last try of any change, which now waits for current look-ups. No test covers that.

A call that only reads must take flagged answers on its last try, or a cut-off site could not be read. So it could still meet `ESTALE` twice, if within the one call two cuts
each hid a change to its path and each healed between two of the kernel's requests. That has not been seen.

## Later: four ways to miss the flag

A second reading found that the flag could still be `0` where [the documents](../docs/limits.md#5-closed-files-can-be-read-from-any-site-that-is-up) say `1`:

- The program asked for the attribute's size first, as most C programs do, and that used the flag up. Now only the value does.
- It asked about the directory of a file that `stat` had found, with no look-up on the way: `.`, a descriptor, or the mount's root. Now the directory's inode is kept too.
- It asked at once, but the question's own look-ups waited for over a second, as they can while a cut heals. That time no longer counts.
- The old answer was a `getxattr`'s `ENOENT`, whose look-ups had been taken for those of the question.

It also found a way to be told another task's flag. The look-ups of a `getxattr` of some other attribute marked the flag as asked for, and the thread's next question got it,
whatever that was about. Such a call now replaces the flag, like any other.

A thread that serves several tasks can still be told another's flag, for the same file or directory, within a second of an answer that was stale. That errs on the safe side. The checker's judge allows
no flag after a fault has ended, and can be given none: it asks only about its top folder, and its load asks about nothing directly in that.
