# X3553. A pretended backlog ends only with an eviction

- **Found by:** [a review of tests](../399-tests-that-asked-for-too-little.md) that had been eased, and of known issues that had none.
- **Shows:** a modified client holds a directory that it may write, and sends one change a second. Others are refused after a minute, for as long as it goes on.
- **Cause:** the primary cannot tell it from a mount on a very slow path, whose answered changes would be lost.
- **Open.** Release 0.2.0 cut such holders off, and so lost those changes. Nothing else was tried.
- **Test:** `TestX3553...` in `internal/meta/leases`.
