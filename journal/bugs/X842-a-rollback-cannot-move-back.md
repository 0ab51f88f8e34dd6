# X842: a rollback could not move back a file that a loop had renamed

- **Found by** a tester of X643's fix, by reading.
- **Showed:** with the history half full, "move back" got `EDQUOT` and the file was left, until its bucket had gained a token.
- **Cause:** [X643](X643-sampled-names.md)'s fix refuses a rename once the file's bucket is empty, as the loop has left it.
- **Fix:** conditional renames, such as a rollback's, have a bucket that is eight deeper. They cannot be exempt, since any client can add a condition.
- **Test:** `TestX842...` in `meta/namespace`.
- **Not covered:** a loop of conditional renames uses those up too. The rollback then says so, and works when run again after a thousandth or two of the keeping time.
