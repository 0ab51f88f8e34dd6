# B8. `--json` gave two files one false name

- **Found by** independent testing of the commands.
- **Showed.** Bytes that are not UTF-8 became U+FFFD.
- **Cause.** Only `snapshot diff` added `path_base64`.
- **Fix.** `writeJSON` adds such a field beside any string that needs one, at any depth.
- **Test.** `TestB8...` in `cmd/twinfs`.
- **Cost.** The fields of such a line come in order of name.
