# X1425. `rclone move` over WebDAV onto links to its own source deletes the files (open)

- **Found by** a tester of the clients, by reading.
- **Shows:** with `latest -> run7`, `rclone move :webdav:run7 :webdav:latest` deletes `run7/f`, and reports no error. So does a move onto a directory of links to the files.
- **Cause:** a listing shows a link as what it leads to. rclone finds each file to be at the destination already, and only deletes the source. [X1300](X1300-webdav-deletes-through-a-link.md) does not apply, as that is the real path.
- **Why it is not fixed:** the `DELETE` is the same as one that is meant. Nothing was built.
- **Left to try:** leave links out of WebDAV, as S3's listings do. That takes them from all who read through them, and a mirror would delete its copies of them.
- **Test:** `TestX1425...` in `test/access`, marked as a known bug.
