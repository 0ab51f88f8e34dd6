# 63. A change must not rest on a stale look-up

*2027-01-04.*

A change names inodes, which the client finds by look-ups. At a cut-off site those are answered from the old state, and flagged. The change then
waited for a primary, for up to 7 s. If the cut healed in that time, it was committed to whatever the old names had led to.

An audit found it with a load that moves names at one site and then uses them at the other. The lease holder did `mv f f.old` and saved a new `f`.
Afterwards `echo x > f` at the cut-off site returned success, and overwrote `f.old`. Fifteen of twenty kinds of change went astray so, and random faults met it about
40 times in six minutes. Likewise an open for reading gave a removed file unflagged, when only its look-up had been flagged. Earlier loads
had left a name alone once its site was cut off. We had thought of the flag as belonging to an answer, when it belongs to all that is built on the answer.

The Go client knows when it is following a path for a change. It now waits for current answers, and fails with `EROFS` when the change would.
A mount does not know: the kernel sends each look-up alone, and then a call that names only a node. These options were reasoned:

- *Refuse changes at once while stale.* The cut can heal between the look-up and the call. A paused mount made that gap 11 s, so no time limit will do either.
  And a failover of 4 to 7 s would become an error.
- *Mark the node.* Threads share it. One thread's sound look-up would clear another's mark, and a job that has been in the directory all along would be refused.
- *Mark the thread, and answer its next call with `ESTALE`,* at which the kernel follows the path again. But we cannot see where one system call
  ends, so `fchmod` could fail for nothing. And `rm -r`, which works through a descriptor, would go on in the wrong directory.
- **Keep each thread's *trail* on the node, and retrace it.** A flagged look-up records its step, and later steps and symbolic links chain to that. Before an open or a change,
  the steps are looked up again. Nearly always they still hold, and nothing shows. If not, the answer is `ESTALE`. An open for reading that can get no
  current answer is flagged.

While nothing is flagged it costs a look-up three atomic loads. A trail goes with its node, or is pruned once its thread has ended.

It does not follow a working directory or a descriptor to another thread or process. The kernel does not say when those are given up, so
the doubt would have to fall on everyone in the directory.

## Later: two more ways

[The simulation](098-deterministic-simulation.md#the-last-run-and-what-is-open) found both, each once in 2,182 seeds.

**A `stat` that began and ended unflagged had one flagged step.** That step went through a directory that had since been shut, and the next
gave a current `ENOENT`. No program could have seen a flag. Only opens and changes looked the steps up again, and such a call ends with its look-up.
Now a look-up for `stat`, `access` or `open` does so too, once answers are current. Other calls are left out, since the kernel would
hand `mkdir` the `ESTALE` of its last look-up. If the *last* step is the flagged one, and the cut heals before the program asks, it still sees no flag.

**An open that creates met `ESTALE` twice.** Its first try lost the name to the other site. The link was cut again, and the second try found, flagged,
the file of the first, which had never been committed. After the heal that step did not hold, and the kernel gives no third try. Now such a second try
takes no flagged answer: it waits as a change does, or fails with `EROFS`. Doing so for every open that writes would be simpler, but
at a cut-off site it would refuse a FIFO, or a link that leads out of the mount. Only the seed's replay has checked this. A call whose first `ESTALE` came from a
stale path can still meet another, if a second cut hides a second change to that path.

What this section leaves open [has since been mended](120-the-last-try-and-the-flag.md).
