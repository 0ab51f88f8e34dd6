# X1425. `rclone move` over WebDAV onto links to its own source deleted the files

- **Found by** a tester of the clients, by reading.
- **Showed:** with `latest -> run7`, `rclone move :webdav:run7 :webdav:latest` deleted `run7/f`, and reported no error. So did a move onto a directory of links to the files.
- **Cause:** a listing shows a link as what it leads to. rclone finds each file to be at the destination already, and only deletes the source. [X1300](X1300-webdav-deletes-through-a-link.md) does not apply, as that is the real path.
- **Fix:** the gateway remembers what it has shown rclone through a link, by connection and for ten minutes. It refuses that connection's `DELETE` of such a file while the link still leads to it,
  unless rclone has tried to delete it through the link too, as a mirror does.
- **Cost:** up to three look-ups for each of rclone's `PROPFIND`s, one for each `DELETE`, and up to 64 MiB. A run that deletes both a file and a link to it may need one of rclone's retries.
  One that lists a link, keeps it and deletes its target is refused: that takes a run of its own. [X1470](X1470-rclone-move-by-several-connections.md) remains.
- **Test:** `TestX1425...` in `test/access`, with rclone 1.60.
