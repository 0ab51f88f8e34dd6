# A25. The socket for commands served users who could not reach the mount

- **Found by** independent testing of tokens, keys and accounts.
- **Showed.** A mount with `--allow-other` lay in a directory of mode 700. Another user deleted its owner's file through the socket.
- **Cause.** The socket's random name was taken for a secret, but `/proc/net/unix` shows it to all.
- **Fix.** Every call but a drain carries a secret, which only an attribute of the mount gives. Like an open descriptor, it outlasts a later `chmod` of the directory.
- **Test.** `TestA25...` in `internal/client/agent`.
- **Cost.** The commands of 0.3.0 cannot go through a newer mount. Newer commands still go through a mount of 0.3.0.
