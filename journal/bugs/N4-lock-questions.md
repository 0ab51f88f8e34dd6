# N4: any user deposes the primary with questions about a lock

- **Found by** the review of 0f0cbb5.
- **Showed:** a flood of `AskHolder` cost the primary its lease in 2 s.
- **Cause:** each question opened three views of the database with no turn, 65,000 at once, and then walked the list of all questions under one lock.
- **Fix:** the views are opened in the person's turn, like all other work, and only the wait is outside it. A question leaves the list in constant time.
- **Test:** `TestN4QuestionsAboutALockCostNobodyThePrimary`.
- **Cost:** a question waits behind its own person's reads.
