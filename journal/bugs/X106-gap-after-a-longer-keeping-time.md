# X106, X107. A longer keeping time made a gap in a history pass for sampling

- **Showed:** a file that was edited outside its project was rolled back to a draft, once the keeping time had been raised.
- **Cause:** T8 judges gaps by the present spacing, a thousandth of that time.
- **Fix:** a file is sampled only once it has 20 versions, so a gap before that is a true one. **Later gaps are X107, which is open.** Storing the spacing would settle it, but release 0.1.0 takes a version with a further field for damage.
- **Test:** `TestX106AGapIsNotTakenForSamplingOnceTheKeepingTimeIsLonger`; `TestX107NorIsAGapInAFileThatHasManyVersions` is expected to fail.
- **Cost:** a sampled time counts as lost once fewer than 20 versions before it are left.
