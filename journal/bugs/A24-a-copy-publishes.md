# A24. Renaming through S3 published what was closed

- **Found by** independent testing of the gateways.
- **Showed.** Another user read a private folder, a file of mode 640, and a file whose ACL shut him out.
- **Cause.** Only a file with no rights for group and others passed its rights on. WebDAV's `COPY` kept the mode, but gave it to the copier's group.
- **Fix.** `treecopy.Guard` carries the mode, group and ACLs of a source that not everyone may read. Folders that are made for a copy take after those above the source, as tools do not copy folders. A multipart upload keeps the guards beside each part.
- **Test.** `TestA24...` in `test/s3` and `test/access`.
- **Cost.** A copy looks up the folders above its source. A closed file that is copied to another project stays closed to that project's members.
