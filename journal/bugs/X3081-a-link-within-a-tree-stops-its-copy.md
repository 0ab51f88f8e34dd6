# X3081. A link within a tree stops its copy

- **Found by:** independent testing of the gateways, against 0.3.0.
- **Class:** other promise.
- **Promise:** gateway.md: symbolic links that stay within a tree are copied as links.
- **Showed:** `latest -> ../tree/run7` made the whole `COPY` fail with 403. So did one link that the user may not follow. 0.3.0 copies both trees.
- **Cause:** since 02317422, `follower` refuses a link to a directory whose text leaves the tree, wherever it ends, and passes on the `EACCES` of `targetOf`.
- **Fix:** a link that ends within the tree gets a text that stays there. One that cannot be followed is copied as it is.
- **Test:** `TestX3081...` in `test/access`.
- **Cost:** none.
