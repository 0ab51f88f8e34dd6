# H5. A folder that was put was pruned, and two exclusive PUTs of one succeeded

- **Found by** the review of 0f0cbb5.
- **Showed.** `PUT dir/` got 200 and did not exist, if its last key was being deleted.
- **Cause.** Pruning rested on an earlier look, and a folder's PUT dropped its condition.
- **Fix.** A change can depend on an extended attribute (`Expect.xattr`). Pruning a directory, and making it explicit, both depend on its being implied, at the primary. An exclusive PUT that finds a folder gets 412.
- **Test.** `TestH5...` in `test/s3`.
- **Cost.** Protocol 5. An older primary does not check the attribute, so the race lasts until it is upgraded.
