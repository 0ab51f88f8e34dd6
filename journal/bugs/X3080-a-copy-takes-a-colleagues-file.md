# X3080. A copy takes a colleague's file from him

- **Found by:** independent testing of the gateways, against 0.3.0.
- **Class:** other promise.
- **Promise:** the gateway has a mount's permissions. There `cp` keeps the owner and rights of a file that it overwrites, as `PUT` does.
- **Showed:** a user copied a file of mode 640 over a colleague's shared one. It became hers, lost its ACL, and he could not read it. 0.3.0 keeps the owner and rights.
- **Cause:** 4fb6f55a replaces the file with `Unlink` if it is more open than the source. That is meant, but it shuts out the old owner in silence.
- **Fix:** the old rights stay if they let no more people read. Otherwise a copy over another user's file is refused, by both gateways.
- **Test:** `TestX3080...` in `test/access`.
- **Cost:** such a copy, which 0.3.0 made, needs an upload.
