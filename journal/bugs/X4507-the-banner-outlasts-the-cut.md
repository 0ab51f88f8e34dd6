# X4507. The banner outlasts the cut

- **Found by:** use of the file browser.
- **Showed:** 20 s after a heal, an open page still said that its site could only be read. A file's own page likewise went on saying that the file was at one site.
- **Cause:** nothing loaded the page again. Only a folder's rows were asked about anew.
- **Fix:** while a page tells of such a fault, it asks about its own name every 3 s, and loads again when the answer changes. An open dialog keeps its notice, since its list is still the flagged one.
- **Test:** `TestX4507...` in `test/access`.
