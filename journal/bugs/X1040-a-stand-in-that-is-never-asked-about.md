# X1040: a call that asks nothing keeps a FIFO's stand-in (refused)

- **Found by** the fixer of [X820](X820-a-second-node-for-a-fifo.md), as what that leaves.
- **Shows:** in X820's case, a descriptor that is opened with `O_PATH` gives `ESTALE` to `fstat`, and to an open through `/proc`. That open used to succeed, and share no bytes.
  For unseen callers, `lchmod` and a bind mount of the FIFO give `ESTALE` too, and an open of the socket with `O_NOFOLLOW` gives `ELOOP`.
  By reading, `statx` with `AT_STATX_DONT_SYNC` shows the stand-in's kind, and an `inotify` watch hears nothing, as on any second node.
- **Cause:** these send only the look-up, as a rename does.
- **Why it stayed open:** the mount must answer before it can know which call it is. The usual node lets two renames both win, and an error fails the call,
  or is swallowed if the kernel knew the name. X820's entry has those attempts. No other answer is left.

**How it ended.** Callers outside the mount's PID namespace [are refused](../155-callers-that-cannot-be-seen.md). For others that cannot be traced, `ESTALE` and `ELOOP` are refusals that change nothing, and the call can be repeated.
`inotify` and `AT_STATX_DONT_SYNC` send only the look-up. That cannot be told from a rename's second one, and any answer that suits them lets two renames both win.

**Tests.** `TestX1040...` pins the refusal, the stand-in's kind, and that a second try works.

**Attacked,** by reading only: no flaw was found in the proof.

**Since [399](../399-tests-that-asked-for-too-little.md):** it is a known issue again. A marked test asserts the right answer, and no test demands the wrong one.
