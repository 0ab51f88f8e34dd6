# O3: a reply that took a second was asked for again and again

- **Found by** the review of 0f0cbb5.
- **Showed:** eight listings at 2 Mbit/s need 1.5 MB. The servers sent 30 MB, and most listings gave `EIO` after 60 s.
- **Cause:** as in [O2](O2-a-long-reply-is-not-silence.md). The queries were taken back from the suspected server and sent to another, and the first answers were thrown away.
- **Fix:** the same. A query's minute also runs from the last progress of its server's stream, up to ten minutes in all. The servers now send 1.5 MB, in 6 s.
- **Tests:** `TestO3ListingsOnANarrowPathAreOnlySlow`, `TestO3AServerIsNotSilentWhileItsReplyArrives`.
- **Cost:** a query that a server never answers, on a stream that keeps bringing long replies, fails after ten minutes and not one.
