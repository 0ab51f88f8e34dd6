# X1881. Runs ahead kept large results that nobody was charged for

- **Found by** reading [the change](../211-rules-on-all-cores.md) again. It was never released.
- **Showed:** a one-byte change of an extended attribute rewrites all of a file's attributes. Run ahead, it kept those 60 KB until its turn. A resting user can have thousands of changes waiting.
- **Fix:** a result of over 4 KiB, beyond the request's inline bytes, is dropped, and the change runs in its turn.
- **Test:** `TestX1881...` in `internal/meta/primary`.
