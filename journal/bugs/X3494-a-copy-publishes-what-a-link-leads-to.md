# X3494. A `COPY` publishes what a link leads to

- **Found by:** independent testing of the gateways, against 0.3.0.
- **Class:** security.
- **Promise:** gateway.md: "a copy of what not everyone may read" is no more open. CHANGELOG.md: copies "keep closed files closed".
- **Showed:** a shared folder had a link to a file of mode 644 in ada's home, of mode 700. bob got 403 through the link. After ada's `COPY` of the folder, he read the copy. Her client cannot show her that it is a link, and whoever may write the folder can make one. 0.3.0 copies the link.
- **Cause:** `follower` in `gateway/links.go` copies a link that leads out as its file. The guard takes that file's own rights, and not those of the directories above it.
- **Fix:** the copy is private if the link leads into a directory that keeps anyone out. Those above the link itself do not count. Copies of one link, by WebDAV or S3, had the same hole.
- **Test:** `TestX3494...` in `test/access` and `test/s3`.
- **Cost:** a look-up for each such directory, and three for every S3 copy.
