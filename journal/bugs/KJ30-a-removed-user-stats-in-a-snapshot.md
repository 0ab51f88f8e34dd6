# KJ30. A removed user can `stat` a name in a snapshot for 5 s more

- **Found by** a review of what the journal admits.
- **Shows.** Only for a name that the mount has just looked up. Opening and listing are refused at once.
- **Why it stands.** A snapshot never changes, so the mount repeats an answer that it was given while it had the right. Nothing new is learnt, and no server can take an answer back.
