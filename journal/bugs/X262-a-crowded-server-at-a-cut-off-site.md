# X262. A crowded server at a cut-off site put off `EROFS` without end

- **Found by** a developer, while working on related bugs.
- **Showed:** a suspicion from [O4's fix](O4-busy-metadata-servers.md), confirmed in virtual time. A change waited for as long as the crowd lasted. So did a read that the site's other server could have answered, flagged; it gave `EIO` after ten minutes.
- **Cause:** a refusal did not say who gave it, so any server that turned the client away was taken for a possible primary.
- **Fix:** each [notice](X260-a-crowd-that-keeps-redialling.md) says what its server could do. Changes wait only for one that takes changes, and flagged answers are put off only for one that is current, for 8 s after it last said so.
  Its lease ends within 1.6 s of a cut, so `EROFS` comes within 10.
- **Tests:** `TestX262...` in `metaclient`.
- **Cost:** a release 0.1.0 server's refusal now counts only as a sign of life, so during an upgrade a client that such a primary turns away for 9 s gets `EROFS`. So does one that waits while a crowd has cost the servers their lease, as connected clients did already.
