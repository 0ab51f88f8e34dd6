# X1412. `NAME@TIME` showed what the name never had

- **Found by** a tester of the operator's commands.
- **Showed:** `new` was saved three times and renamed over `report`. Its drafts were listed as `report`'s oldest versions, at times when that was another file.
- **Cause:** every version of a file was labelled with each of its names, however late it got them.
- **Fix:** a name's labels leave out versions that ended before another file last had it. So that none is out of reach, a name that was renamed away lists what was overwritten under it.
- **Cost:** temporary files that were saved more than once appear in listings. A file that is renamed to an unused name still brings its past, as before, and so is listed under both.
- **Test:** `TestX1412...` in `internal/client/history`.
