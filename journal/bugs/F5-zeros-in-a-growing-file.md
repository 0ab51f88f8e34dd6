# F5: a follower of a growing file read zeros

- **Found by** the review of 0f0cbb5.
- **Showed:** up to a page of zeros in place of what another mount had appended.
- **Cause:** the kernel's size was raised before its last page, which ends in zeros, was dropped.
- **Fix:** the two rules of [L7](L7-the-kernels-size-and-pages.md).
- **Test:** `TestF5AFollowerOfAGrowingFileReadsNoZeros`.
- **Cost:** as L7.
