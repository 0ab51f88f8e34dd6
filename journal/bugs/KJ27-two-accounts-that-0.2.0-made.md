# KJ27. A salvage tells two accounts that 0.2.0 made apart by name alone

- **Found by** a review of what the journal admits.
- **Shows** (read). Two histories, both under 0.2.0, must each have added a different person with the same name and the same number.
- **Why it stands.** Their records are then equal, byte for byte, like those of one person whom both histories have. To trust none would give root every salvaged file of every older account.
- **Test.** It is open as X3628: `TestX3628...` is expected to fail.
- **Tried:** see [entry 427](../427-four-short-attempts-at-old-ways-in.md).
