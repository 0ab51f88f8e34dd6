# B9. Files that were saved on Windows were refused with no cause

- **Found by** independent testing of the commands.
- **Showed.** A credential with a byte order mark was "not a twinfs credential", and a passwd file in UTF-16 had bad numbers.
- **Cause.** Each reader of a text file had its own rules.
- **Fix.** Credentials, tokens, passwords and account files go through `human.Text`, which drops the mark and names UTF-16. A credential may be indented.
- **Test.** `TestB9...` in `internal/auth`.
- **Cost.** None.
