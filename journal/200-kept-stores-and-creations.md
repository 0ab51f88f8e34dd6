# 200. Stores, new files and refused retries are kept too

## The problem

[149](149-only-a-writer-drops-its-bytes.md) made a failed save keep written bytes unless their writer had asked for it. It left three kinds of work that anybody's call could still drop (X1760).
Each had a reason: somebody was waiting for its outcome. The rule now is that **whoever waits goes on at a setback, as after a lapse,** and the work is saved later only if nothing has come in its way.

## Stores through a mapping

A failed merge keeps its dirty pages, reads lay them over the file, and a timer tries again.

| question | chosen, and why |
|---|---|
| Whose call may drop them? | The kernel does not say through which open file a page was mapped. So it is a `close` or `fsync` of the only one that could have been. With several, the call fails and the stores stay. |
| A recall cannot save them. | The lease lapses, and is not ended. A new lease would erase the primary's record of what others have written since. Pages are given under the lapsed one meanwhile, since an error would be `SIGBUS`. |
| A page is read again, with another machine's newer bytes beside the stores. | Its twin takes those bytes, or the next write-back would count them as stores. |
| The merge's outcome is unknown. | It is made again. Unlike an append, it writes the same bytes to the same place. |
| Two machines' stores have no order but what a lock gives them. | In a cut the lock waits for the stores, which are dropped if it expires. At a quota an unlock lets go, so it drops the stores that may have been made under that lock. |

For the last, saving a kept byte only over the value that the kernel had been given was considered. It doubles each dirty page, and misses a value that the next holder changed and changed back.

## A creation or attributes that a hold had answered

The timer and a recall now ask as bystanders. A creation that is refused for a cut or a quota stays undecided, and one that is in doubt stays with the router.
The hold is given back at the first setback, so other machines wait no longer than before. On the file's own mount a look-up of the name, or an `fsync` of the directory, tries again and fails if that does. A listing tries again and goes on.
If only the bytes lack room, the attributes are committed first, so that nobody who is let in finds a wider mode than the file was given.

## A retry that is refused after a cut

The router hides such a refusal behind "unknown", since a cut-off site may have shown the change (X535). That is for the caller who is told. The grid's history lacks the change, so the save is judged by the refusal itself, and the doubt is carried to its last outcome.

## What still drops them

In each case no later attempt could be right, or the call cannot be told from the writer's own.

- Another machine has since written those bytes, or taken that name; or the session or a lock has expired.
- Two programs on one mount have written to the file, and the `close` or `fsync` of one fails. Their bytes are one save. A local disk, too, drops every writer's dirty pages at a failed `fsync`, and tells them all.
- A truncation, or the unlock above, meets a quota.
- 256 MiB of pages are being kept on the mount. A store cannot be refused, so anything more would take unbounded room.
- A write through the page cache has failed in the same page. The kernel put its bytes over the stores before it asked.

As under any lapsed mapping lease, a store of the very value that an outdated page shows goes unnoticed.
