# X403: two restores of one backup are kept apart only by chance (open)

- **Found by** a developer, while working on related bugs.
- **Seen:** what is left of X54. If 40,000 users are added after each of two restores, once in 800 times some get the same numbers. It matters if files of the first history are then salvaged into the second.
- **Why no jump can settle it:** the two restores know only the backup and the time. Numbers have 32 bits, so there is room for 107,000 runs of 40,000. A backup may be restored in any of 63 million seconds, and an import takes minutes. Whatever rule picks the start, two restores that are far enough apart for an import between them can get the same run.
- **Tried:** the jump by age, and the random one (X54).
- **Left to try:** hand out numbers no faster than the jump grows, which is 34 a second at most. An import would then take 20 minutes, and users with chosen numbers would need a rule of their own.
- **Test:** `TestX403NoTwoRestoresOfOneBackupNumberUsersAlike`, expected to fail.
