# X71. An S3 completion that took effect was said to be refused

**Found by** a fault test.

**Showed.** `TestEveryProcessDiesAtOnce` failed once: a `CompleteMultipartUpload` got "read-only", which means that nothing changed, and its object was there afterwards.

**Cause.** After any failure the gateway looks whether the upload has been completed after all. A flagged "yes" became a refusal, in place of the unknown outcome.

**Fix.** An unknown outcome stays one, unless a current answer settles it (`s3/complete.go`).

**Test.** `TestX71ACompletionWhoseOutcomeIsUnknownIsNotCalledRefused`.

**Cost.** None.
