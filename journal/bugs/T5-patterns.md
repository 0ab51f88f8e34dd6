# T5. `[[:digit:]]` was misread in silence

- **Found by** the review of 0f0cbb5.
- **Showed:** `sync --delete --exclude` deleted what it was to protect, and `find ! -name` listed it.
- **Cause:** Go's matchers have no classes. `--exclude` also read `./build`, braces, `**.o` and `- x` otherwise than a user may mean.
- **Fix:** all are refused, with what to write instead (package `glob`, and `treecopy.translate`).
- **Test:** `TestT5AClassOfCharactersProtectsWhatItMatches`, `TestT5APatternIsReadAsTheShellWouldOrRefused`, `TestT1AnAmbiguousPathIsRefused`.
- **Cost:** `{a,b}` must be given as two patterns.
