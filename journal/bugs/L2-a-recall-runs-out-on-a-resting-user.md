# L2, L3. A recall ran out while its holder's changes were waiting at the primary

- **Found by** the review of 0f0cbb5.
- **Showed.** A user had just had costly saves. A colleague's look then lost their written-behind `rename` and `mkdir`, and made the same directory (L2). On a strict mount an open file was not found, and `O_EXCL` took its name (L3).
- **Cause.** The fair queue rested the user's lane, with the holder's changes in it, and the recall's time ran on.
- **Fix.** The recall of a hold or a delegation does not run out while the primary is keeping its holder waiting: in the queue, for a commit, or by not reading its stream.
  And the cheap changes that such a holder may have answered are taken out of a resting lane, so that the colleague does not share the rest.
- **Tests.** `TestL2...` and `TestL3...` in `test/writebehind`, and `TestL2...` in `internal/meta/leases`.
- **Cost.** A modified client that keeps sending changes can hold up a directory that it holds for a minute, as it already could a file; it was 1.5 or 5 s. Whoever takes over 5 s gets no hold for nine times as long. See also [X160](X160-rushed-changes-starve-others.md).
