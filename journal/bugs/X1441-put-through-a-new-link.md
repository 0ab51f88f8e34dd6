# X1441. A PUT replaced a file through a link that was made or repointed during its upload

- **Found by** a tester of [X1302](X1302-slow-put-into-a-renamed-directory.md)'s fix, which brought it.
- **Showed:** `latest` was pointed from `run7` to `run8` during `PUT /latest/g`, and `run8/g` was overwritten. So was the target of a link that was planted under the file's own name.
- **Cause:** `Put` followed its path again after the upload, through links that nobody had judged.
- **Fix:** the second look-up must end at the same real path as the first, or `Put` fails with `ErrChanged` (409 at the gateway). The gateway also repeats its check for a link
  to a directory when the contents have ended (403), for a `PUT` and for a third-party `COPY`, whose source may be slow to answer.
- **Test:** `TestX1441...` in `test/access`.
- **Cost:** such an upload must be sent again. Up to two more look-ups for each upload at the gateway. A link to a file that is there when the contents begin is followed, as ever.
- **A further cost,** which a tester measured: an upload whose last byte comes while the gateway's answers are flagged gets 503 at once. In cuts of 6 s, 68 of 120 were refused, and none before. In cuts of 4 s none were.
