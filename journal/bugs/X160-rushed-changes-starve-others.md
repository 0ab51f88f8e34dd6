# X160. Changes that passed a rest could stop everyone else's

- **Found by** a tester of the first fixes.
- **Showed.** In a test of the sequencer, after the fix of [L2](L2-a-recall-runs-out-on-a-resting-user.md). A modified client had its own hold recalled while its lane rested, and marked a flood as written behind. Another user got none of 100 turns.
- **Cause.** Such changes ran before the whole queue, and were not charged, on the client's word that they were cheap.
- **Fix.** They get every other turn, and are charged. After one that proves costly, the lane gives no more until its rest is over.
- **Tests.** `TestX160...` in `internal/meta/primary`.
- **Cost.** If an honest holder's change takes over 5 ms, whoever waits for its directory shares its rest. Nothing is lost by that.
