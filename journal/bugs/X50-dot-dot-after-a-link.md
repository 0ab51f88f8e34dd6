# X50. `link/../x` on a mount meant another file to the commands

- **Found by** a developer, while working on related bugs.
- **Showed:** by reading: `trash empty link/../x` emptied the trash of the wrong `x`. So would `../x`, where `$PWD` goes through a link.
- **Cause:** `agent.Locate` cleaned the path before following links.
- **Fix:** it starts from the real working directory, and follows links up to the last `..`.
- **Test:** `TestX50DotDotOnAMountMeansWhatItDoesToTheKernel`.
- **Cost:** none.
