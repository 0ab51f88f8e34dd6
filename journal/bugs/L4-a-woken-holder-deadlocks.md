# L4. A mount that woke from a freeze deadlocked

- **Found by** the review of 0f0cbb5.
- **Showed.** A mount was frozen just after a deferred create, and its hold lapsed. When it woke, that file's `close` and every listing of the directory hung for good.
- **Cause.** The creation was refused with `Held`. The router took that for its own hold and waited for it to end, and the end of a hold waits for its deferred creations.
- **Fix.** Work that the end of a hold waits for never waits for that end. It sends `EndHold` itself. That covers a save with deferred attributes too, and the renewal of its grant.
- **Test.** `TestL4AFrozenHolderDoesNotHangWhenItWakes`.
- **Cost.** None.
