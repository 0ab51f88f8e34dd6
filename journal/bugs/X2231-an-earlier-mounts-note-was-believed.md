# X2231. An earlier mount's note could speak for one that wrote behind

**Found by** reading [X2140](X2140-a-dead-strict-mount-unmounted-in-silence.md)'s fix. It was not seen on a grid.

**Cause.** A killed mount leaves its note, and the next mount on that directory often gets the same device. If that one could not replace the note, as under a read-only `/run`, it still wrote behind. An unmount would then not wait.
**Fix.** Such a mount stays strict, and logs why.
**Test.** `TestX2231...`, in `client/agent`.
