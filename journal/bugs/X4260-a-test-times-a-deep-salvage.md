# X4260. A test gives 1,200 commits a minute

- **Found by:** running the newest tests on four starved cores, with every `fsync` held up for 0.3 to 2.5 s now and then. It has not failed in CI.
- **Showed:** `TestX4020X4021...` killed its salvage after 60 s.
- **Cause:** the test. Its tree has 400 levels, and each takes three commits, one after another. So the disk decides how long that takes. The minute was `gridtest`'s guard against a hang, and no promise.
- **Open.** Starting the minute again with each hundred commits let it pass, in 214 s. An [independent check](../442-a-check-of-changed-tests.md) judged that only a longer limit, so it was undone.
