# W3. S3 pruned a directory that had a group or an attribute of its own

- **Found by** independent testing of the gateways.
- **Showed.** The next key made it again, open to another group.
- **Cause.** Attributes and the group were compared only for directories that S3 had not made.
- **Fix.** One comparison for both kinds, with what the next key would make.
- **Test.** `TestW3...` in `test/s3`.
- **Cost.** See X3079.
