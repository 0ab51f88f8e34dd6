# D5: Ctrl-C in a debugger interrupted a change

- **Found by:** independent review of the code against the kernel's documentation.
- **Showed:** an `O_EXCL` open gave `EINTR`, and then `EEXIST` for its own file.
- **Cause:** a pending signal with no handler was taken for death, but a tracer may cancel it.
- **Fix:** only SIGKILL is death to a traced thread.
- **Test:** `TestD5...`
