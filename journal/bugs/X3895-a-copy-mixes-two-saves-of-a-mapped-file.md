# X3895. A copy mixes two saves of a mapped file

- **Found by:** independent testing of the commands, against 0.3.0.
- **Class:** wrong answer.
- **Promise:** limits.md: the commands "read one generation from start to end". It is what X3531's fix leaves.
- **Showed:** `twinfs cp` began on a mount's file that had an unsaved write. The job then rewrote it through a mapping, and called `msync`. The copy had 96 KiB of one version and the rest of the next, and the command succeeded. 0.3.0 gives one generation.
- **Cause:** only `tryEdit` in `files/write.go` counts a rewrite. Stores through a mapping do not raise `Handle.Rewrites`, by which `answer` in `agent/serve_files.go` judges.
- **Fix:** a save of stores counts as a rewrite, so the copy fails and says why.
- **Test:** `TestX3895...`
