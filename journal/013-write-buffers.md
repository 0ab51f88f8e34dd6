# 13. Write buffers: how a client keeps what is written but not saved

*2027-01-04.*

A save must apply to whatever generation is newest when it commits, since another
machine may have saved first, and appends take their offset only then. Meanwhile
reads on the same mount must see the unsaved work. The choices below are reasoned,
not measured; a property test checks the result against a slice of bytes, on
bases other than the one that the edits were made on.

**Edits.** A plain list of the calls is right on any base, but a read must search
all of it, and a save carries every overwritten write. One tree of ranges is fast,
but cannot hold an append, whose place is unknown. We use layers in a normal form:
truncate, disjoint ranges in a tree, extend, appends. Only a positional edit after
an append starts a new layer, so nearly every file has one.

**Bytes.** They go to an append-only log, which is the blob, so it can stream to
the stores while the program writes. The price is that bytes overwritten before a
save are uploaded too. Uploading from a sparse copy of the file at `close` would
avoid that, but nothing could be sent until then.

**Bounds.** The edits that await one save are a *draft*. One with 32,768 edits or 64
layers is saved without being asked. The alternative was to split one huge save into
several at `close`, but then one blob would be committed more than once. Either way
others can see a generation between two closes, as they can on NFS. Sequential
writers never reach the bound.

**A refresh during a save.** An open's reply may or may not include the save that is
in flight. If it does, stacking the draft on it shows each append twice. So the file
stays on its old generation while a primary may have its draft; the open waits for
that one reply. If the generation has not changed, it does not wait.

**Failure.** When a save fails, the draft written behind it is dropped too. Keeping
it would let the second half of a file commit without the first.

**`chmod` and `utimes`** go inline in the save only if they come from the process that
is writing. The owner's `chmod` from another shell, on the output of a job that
runs for hours, must be safe when it returns. So must one that takes a right from the
group or others. While those went inline too, a program that made a file, set it to 0600 and
wrote a secret left it 0644 at other mounts until `close`; another user opened it there,
waited, and read the secret.

**A wrong answer that the property test missed.** Random operations through a real
mount read zeros after an append and a truncation, at the 6,935th operation. The
mount passed attributes that already showed unsaved work back to the engine, which
took their size for the committed one and so misplaced the append. The saved file
was right. Such attributes are now marked, and are never adopted as the base.

**Two faults of a save whose caller has given up,** found by reading, and each then shown
by a test. The Go client said "unreachable", which promises that nothing changed, when a
deadline passed in mid-save, and the save then committed. It now says that the outcome is
unknown. And an abandoned `Put` went on uploading, so it could commit after the same
program's next `Put` and replace it. It is now dropped unless its commit has been sent.
