# X54. Two restores of one backup gave the same numbers again

- **Found by** a developer, while working on related bugs.
- **Showed:** a user who was added after the second had the number of one added after the first.
- **Cause:** numbers jumped by the backup's age, at one user and 1,024 sessions a second, which a grid can outrun.
- **Fix:** sessions, and so inodes, jump by 16,384 a second. Users' numbers are too few for that, and also jump by up to 2^26 at random.
- **Test:** `TestX54TwoRestoresOfOneBackupGiveOtherUserNumbers`.
- **Cost:** a restore uses up to 1.6% of the users' numbers. With 40,000 users after each, two still overlap once in 800 times.
- **Left:** that chance is X403.
