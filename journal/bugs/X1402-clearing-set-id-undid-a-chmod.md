# X1402. Clearing set-ID bits undid another machine's `chmod`

- **Found by** a tester of [X1281](X1281-lengthening-a-set-id-file.md)'s fix, which widened it.
- **Showed:** with no fault. Root changed a file from 4777 to 700 while its owner wrote to it or truncated it on another machine. It ended as 777 in up to 12 of 40 tries.
- **Cause:** the mount sent a whole mode, made from one that was a round trip old.
- **Fix:** the server clears the bits in whatever the mode is by then (`SetAttr.clear_set_id`).
- **Test:** `TestX1402...` in `meta/namespace`. The tester's 800 tries through mounts all ended as 700.
- **Cost:** a field in protocol 5. A primary of release 0.1.0 ignores it, so the race remains until that is upgraded.
