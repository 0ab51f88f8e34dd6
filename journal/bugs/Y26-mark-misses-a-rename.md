# Y26. A file that was renamed in an outage was marked as being at both sites

- **Found by** independent testing of saves across outages.
- **Showed:** the other site was named by the mark, and had the old file under that name.
- **Cause:** the mark followed only the last change of contents.
- **Fix:** a change of a file's names or attributes in an outage raises its layout's version, by which the mark goes. X3111 covers the directories above it.
- **Test:** `TestY26TheMarkFollowsNamesAndAttributes`.
