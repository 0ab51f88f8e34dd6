# KJ29. Someone whom only a group had shut out, and who left it, saw the names of that time

- **Found by** a review of what the journal admits.
- **Cause.** A name was shown to whoever could have listed the directory then, judged by their groups of now.
- **Fix.** That rule went with X1743. A former name is shown only to the file's owner, and to whoever removed it.
- **Test.** `TestKJ29...` in `internal/meta/namespace`.
