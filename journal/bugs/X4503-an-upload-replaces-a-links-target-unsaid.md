# X4503. An upload replaces a link's target, unsaid

- **Found by:** use of the file browser.
- **Showed:** an upload under the name of a symbolic link asked about "a file with this name". It replaced the target, and the link's name had no earlier version.
- **Cause:** the page learned what had a name by `HEAD`, which follows links. So both restores, which replace the link itself, described the target too.
- **Fix:** `?do=name` tells the two apart. An upload's question names the target. A restore's says that the link is replaced, and the target is not.
- **Test:** `TestX4503...` in `test/access`.
