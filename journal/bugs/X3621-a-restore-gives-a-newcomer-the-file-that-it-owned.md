# X3621. A restore gives a newcomer the file that it owned

- **Found by:** a review of what [366](../366-what-a-restore-may-reveal.md) left.
- **Shows:** `snapshot restore` gives a file back to its owner, with what others wrote in it while the project was closed to that owner.
- **Cause:** Closing a file to newcomers narrows its mode, which does not bind its owner.
- **Fix:** a restore leaves and names what belongs to someone whom the top admits now, and did not then. A snapshot is judged by present groups, so the account has all that is needed. To give the file to the project's owner would show her a private one.
- **Test:** `TestX3621...`.
- **Cost:** an owner with no account is taken to be in the file's group alone. So once the top has been opened, such a member's files in another group are left.
- **Still open:** [X3761](X3761-a-newcomer-with-no-account-passes-for-a-member.md).
