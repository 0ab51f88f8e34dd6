# X403: two restores of one backup are kept apart only by chance

- **Found by** a developer, while working on related bugs.
- **Seen:** what is left of X54. If 40,000 users are added after each of two restores, once in 800 times some get the same numbers. It matters if files of the first history are then salvaged into the second.
- **Why no jump can settle it:** the two restores know only the backup and the time. Numbers have 32 bits, so there is room for 107,000 runs of 40,000. A backup may be restored in any of 63 million seconds, and an import takes minutes. Whatever rule picks the start, two restores that are far enough apart for an import between them can get the same run.
- **Tried:** the jump by age, and the random one (X54).
- **Fix:** the numbers may still meet, but that no longer gives a file away. An account records the nanosecond at which it was added. A salvage keeps a file's owner or group only if the grid's account of that number
  has the same time and name, or follows the same LDAP entry. Otherwise root gets it, and the list says whose it was. A number that the grid has yet to give counts as another's.
  A random id would do the same, but the rules of the namespace draw no random numbers.
- **Cost:** a user who is added again by hand, with the old number, is handed their salvaged files by the operator.
- **Left:** two accounts that release 0.2.0 made have no times, and are told apart by name alone.
- **Test:** `TestX403ASalvagedFileNeverGoesToAnotherAccountOfItsNumber`. It replaces one that asked for distinct numbers, which cannot be had, and it forces the collision that the old one waited for.
