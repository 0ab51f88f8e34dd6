# X622: a program that was killed in a `write` left an empty core file

- **Found by** a tester of X551's fix.
- **Cause:** the kernel truncates the new core file while the thread still shows that call, and X551's fix refused that.
- **Fix:** it succeeds if the file has that size, as for an unseen caller.
- **Test:** `TestX622...`.
- **Cost:** a round trip after a failed asynchronous write beyond the end.
