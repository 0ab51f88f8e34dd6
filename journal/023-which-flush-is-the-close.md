# 23. Which flush is the close

*2027-01-04. Superseded by [entry 73](073-only-written-bytes-wait.md).*

**Problem.** Only `flush` can report a failed save, and the kernel sends one for
every copy of a descriptor. A shell's `> file` is open, `dup2`, close, so its first
flush comes before any write. A forked child flushes everything that it inherited.
Saving at each would replace good contents with an empty or half-written file.

**Options** (reasoned, not measured).

- Save at every flush: safe for the closer, but shows those files to other mounts,
  and a crash leaves them.
- Never save a bare truncation before `release`: then `: > file` returns before it
  is safe, since nobody waits for `release`.
- Pass over a flush only when `/proc` shows that another is to come. Chosen.

A flush is passed over if its process wrote nothing and is not the opener, who has
yet to close; or if the file has only been truncated and the closer still has a low
descriptor on it. Any doubt saves. A process that wrote never touches `/proc`.

**What failed.** We first looked at descriptors 0 to 9. In `{ cat a >&2; ...; } > file`
dash parks the file on descriptor 10 meanwhile, and the test saw an empty file.

**Later.** Every flush now saves, and a truncation is committed at once: see [entry 73](073-only-written-bytes-wait.md).
