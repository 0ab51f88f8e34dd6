# X1701. `x-amz-acl: private` was ignored on a folder

- **Shows:** the `PUT` succeeded, and everyone could list the directory.
- **Fix:** a new folder gets mode 0700, and so does the caller's own that S3 made. Another user's is refused. So is an open directory that was made by another way in: some clients send `private` with everything, and would shut a team out of its project.
- **Not chosen:** refusing it always, which would stop those clients from making any folder.
- **Test:** `TestX1701...` in `test/s3`.
