# X3080. A copy of a closed file took a colleague's file from him

- **Found by** independent testing of the fixes.
- **Showed.** He could no longer read it.
- **Cause.** A24's fix gave the new file the copier's ownership and its source's rights.
- **Fix.** The old rights stay if they let no more people read. Otherwise a copy over another user's file is refused, by both gateways.
- **Test.** `TestX3080...` in `test/access`.
- **Cost.** Such a copy, which 0.3.0 made, needs an upload.
