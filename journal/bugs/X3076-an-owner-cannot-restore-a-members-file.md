# X3076. A project's owner cannot restore a member's renamed file

- **Found by:** independent testing of restores, against 0.3.0.
- **Class:** other promise.
- **Promise:** 0.3.0's manual: a project's owner can restore anyone's files.
- **Showed:** after a member's editor had renamed a file to `NAME~` and saved a new one, the owner's restore left the bad contents in his directory. In a shared directory it restored the file as her own, in silence, so that he could not write it. A file that had a `chmod` before its deletion is left too. 0.3.0 restores all with their owners.
- **Cause:** since 86e458b0 such a file is not `isPlain`, and a copy is its caller's. The manual now says so, which weakens the promise.
- **Fix:** in part. The project's owner's copy gets its old owner if the digests of its blobs prove it. Still open for a file that she may not read, or that was not written in one go. See [366](../366-what-a-restore-may-reveal.md).
  [A patch](../patches/341-renaming-back.patch) that renamed such a file back failed seeds 11 and 15 of the model: it takes away the newer name. A hard link would keep the name, but a later write to one would then change both.
- **Test:** `TestX3076AProvenCopy...`, and `TestX3076AStolenAccount...`, which is expected to fail.
