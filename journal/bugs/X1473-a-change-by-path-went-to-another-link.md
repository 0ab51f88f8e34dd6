# X1473. The Go client's change of attributes, beside an overwrite, went to the old file's other link

- **Found by** X1304's fixer, as part of [X1305](X1305-change-lost-to-another-name.md), which remains for mounts.
- **Cause:** the server asked only whether the file had any name left.
- **Fix:** the client sends the directory and the name in which its path ended. The server refuses the change if the file has lost that one, and the client follows the path again.
- **Cost:** a field in protocol 5, which a primary of 0.1.0 ignores, and up to three more look-ups for each such change of a regular file.
- **Test:** `TestX1473...` in `test`.
