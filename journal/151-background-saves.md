# 151. Bytes that extend a file are saved in the background

## The problem

Written bytes waited for `close` without limit. A running job's log was empty on every other machine, and was lost with its node (X1581).

## The rule

Four seconds after a dirty set's first write, a timer saves it, if all of it lies beyond the file's saved end. A failure drops nothing ([149](149-only-a-writer-drops-its-bytes.md)).

- **Overwrites wait** for their writer, so a crash leaves the old contents. A set that both overwrites and extends waits whole. Its two parts share a buffer, which becomes one blob, and a program that rewrites a header expects the two together.
  The mount's idea of the end may be old, so the primary checks too.
- **No repair.** If the file lacks a copy, the primary refuses at once. The `close` starts the copy, as before.
- **No version of unfinished work.** A save says whether the one before it was unasked, and the primary then keeps no version, provided that the save only extends the file. So nothing can be destroyed under that flag.
- **Not inside a record** that the kernel may have cut ([152](152-appends-are-shown-once-saved.md)).
- **Room.** A file's next timer is 20 times as long as its last save was queued at the primary, from 4 s up to a minute. That is reasoned, and has not been run with a crowd of logs.
- They begin once protocol 5 is retired, as an older primary would make the versions and the copies.

## A wrong guess

The first plan was that a background save makes no version, and any other does. That is the wrong way round. The first background save of `>> log` replaces finished contents, which deserve a version, and the `close`
replaces half-written ones, which do not. With the flag on the *following* save, a file gets the versions that it would have had without the timer.
The exception is a `close` that overwrites what a timer saved: it keeps that as a version.
