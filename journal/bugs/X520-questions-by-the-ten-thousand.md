# X520: a flood of questions about a lock could still depose a starved primary

- **Found by** [N4](N4-lock-questions.md)'s test, on an overloaded machine.
- **Showed:** the primary lost its lease. Floods of reads and of changes, beside it, did no harm.
- **Cause** (inferred): a question was charged as a change, so a stream could have 24,576 waiting, each in a goroutine that shares the run queue with the voter.
- **Fix:** it is charged as a read, of which a stream can have 768.
- **Test:** `TestX520AStreamHasNoMoreQuestionsWaitingThanReads`.
- **Cost:** a mount with more callers than that, all refused by a silent holder at once, has its other requests wait for up to 2 s.
