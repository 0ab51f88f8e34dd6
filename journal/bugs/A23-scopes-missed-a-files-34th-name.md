# A23. A token for a folder could not read a file in it that had over 33 names

- **Found by** independent testing of tokens, keys and accounts.
- **Showed.** Forty daily folders shared a file by hard links. A token or a link for the newest got 403.
- **Cause.** `reachOfInode` looked at the first 33 names only.
- **Fix.** It goes through them all, reads each directory above them once, and stops when it has found all that the token could have.
- **Test.** `TestA23...` in `internal/meta/namespace`.
- **Cost.** For a token with scopes, a check takes time in proportion to the names. It gives up after 16,384 directories, a limit that security.md states.
