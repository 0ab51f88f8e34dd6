# H2. `aws s3 mv` between two names of one directory deleted the files

- **Found by** the review of 0f0cbb5.
- **Showed.** With `latest -> run7`, a move from `latest/` to `run7/` left nothing.
- **Cause.** Only the keys' text was compared, so the copy onto itself succeeded, and the client deleted its source.
- **Fix.** `CopyObject` and `UploadPartCopy` compare the real paths, and refuse one object under two keys.
- **Test.** `TestH2...`, and `TestH3ACopyInParts...`, in `test/s3`.
- **Cost.** Two look-ups for each copy.
