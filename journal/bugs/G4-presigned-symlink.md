# G4. A presigned link read any file of its signer's

- **Found by** the review of 0f0cbb5.
- **Showed.** Someone who could write the directory put a symbolic link at the key.
- **Cause.** Links were followed with all the key's rights.
- **Fix.** A presigned request follows none below the key's root, whatever its method.
- **Test.** `TestG4...` in `test/s3`.
- **Cost.** A presigned link through a symbolic link gets 403.
