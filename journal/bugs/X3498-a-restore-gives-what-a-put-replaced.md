# X3498. A restore gives what a `PUT` replaced

- **Found by:** independent testing of the safety net, against 0.3.0.
- **Class:** wrong answer.
- **Promise:** a restore brings back the last deleted file of each name.
- **Showed:** with no trash, a file was put twice, saved on a mount by an editor that renames the old one aside, and deleted. `trash restore` succeeded with the first draft. 0.3.0 says that it has nothing. A rename there and back does the same, and so does another user's private S3 put.
- **Cause:** X3082's fix, `replacedWhatIsKept`, catches only the very file that took the name from the kept one, and only if its own owner's net has something.
- **Fix:** a deletion that is not kept marks a kept file of its name as superseded.
- **Test:** `TestX3498...`.
- **Cost:** such a deletion reads one more key.
