# X645: an upload's parts were refused once its directory had been moved, and a link left

- **Found by** a tester of X233's fix.
- **Cause:** [X233](X233-former-members-upload.md)'s walk stopped at the symbolic link, and asked for the right to write beside that.
- **Fix:** it follows links, as the upload's completion does.
- **Test:** `TestX645AnUploadFollowsALinkThatIsLeftForItsDirectory`.
- **Cost:** none.
