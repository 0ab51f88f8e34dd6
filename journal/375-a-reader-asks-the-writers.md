# 375. A reader asks the writers

## The problem

Three bugs had one cause: a mount never heard that another machine was reading a file that it had yet to save.
The reader missed a finished program's stores (Z6), copied a log without its last lines (B4), or built an output that then looked newer than its input (J6).

## The rule

A server that answers an open for reading says whether another session has a live range lease on the file. Such an answer is not cached, and a new lease recalls those that are.
The client then has the primary put a question to those sessions, and opens the file again. It is the question that a refused lock already put ([71](071-lock-release-on-close.md)), with the file's number.

The writer's mount:

- waits for the releases that its kernel has queued, however long their saves take;
- saves up to 8 MiB that only extend the file, if they are appends, or follow bytes that were saved while it was open, or have been dated by a stat;
- lets no stat date anything else, until it is written again.

A writer that is dead, or has left a question unanswered, is not waited for. Nor is a primary that cannot be reached in 2.5 s. The reader then gets what it got before.
Nothing is stored, and an older node ignores the new fields, so no gate is needed.

## Options

| option | outcome |
|---|---|
| Save at each stat (J6) | Built and undone: a crash left half of a rewrite (X3065). |
| Never date an overwrite (J6) | Reasoned. Every `fstat` before a `close` would be wrong, though nobody else had looked. |
| Save before each write-back is answered (Z6) | Reasoned. Any child's exit closes a descriptor, so most mappings would be saved a megabyte at a time. |
| Put unsaved appends after another's truncation (B4) | Reasoned. `: >log` would bring old lines back. |
| Have an open recall the lease, as a write does | Reasoned. A reader would then tear a rewrite, as the stat did. |
| Ask | Chosen. |

## The cost

Opening a file that another machine is writing takes two more round trips to the primary, and any save. A frozen writer holds readers up for 2 s, once.
The first write to an old file recalls others' cached answers about its directory, as its save does again.
