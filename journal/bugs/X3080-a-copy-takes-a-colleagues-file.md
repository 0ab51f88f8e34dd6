# X3080. A copy takes a colleague's file from him

- **Found by:** independent testing of the gateways, against 0.3.0.
- **Class:** other promise.
- **Promise:** PR100, that the gateway has a mount's permissions. There `cp` keeps the owner and rights of a file that it overwrites, as `PUT` does (PR101).
- **Showed:** a user copied a file of mode 640 over a colleague's shared one. It became hers, lost its ACL, and he could not read it. 0.3.0 keeps the owner and rights.
- **Cause:** 4fb6f55a replaces the file with `Unlink` if it is more open than the source. That is meant, but it shuts out the old owner in silence.
- **Fix:** open. Refuse such a copy if the file is another user's, or keep its rights as before.
- **Test:** `test/finds/X3080-a-copy-takes-a-colleagues-file.py`.
