# X1640. A centre that lost its path to one site could not save a file over 64 KiB

- **Seen:** `close` gave `EIO` after 15 s, for as long as the cut lasted, while the status was healthy.
- **Cause:** an upload always began at the client's own site. The client also judged the second hop by its own connections, though a store makes that hop.
- **Fix:** [164](../164-lost-paths-and-room.md). A client that finds a site's stores silent, while the primary lists them as up, begins at the other site and reads there first. A store passes on a request for a further copy.
- **Tests:** `TestX1640...` in `test`.
