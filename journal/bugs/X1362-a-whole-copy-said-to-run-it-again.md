# X1362. A `cp -r` that was interrupted as it finished said to run it again

- **Found by** a tester of the clients.
- **Showed.** Doing so put a second copy inside the first.
- **Cause.** The last steps ignore an interruption, and take the mark away. The job reported it all the same.
- **Fix.** A job succeeds if all its trees were finished and nothing failed.
- **Test.** `TestX1362...` in `test`.
- **Cost.** None.
