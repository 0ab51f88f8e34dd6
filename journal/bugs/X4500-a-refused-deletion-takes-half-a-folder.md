# X4500. A refused deletion takes half of a folder

- **Found by:** use of the file browser by two users.
- **Showed:** a folder of mode 777 had two files, and another user's directory of mode 755. Deleting it said "You do not have permission", though both files had gone. The list of deleted files beside the folder did not have them.
- **Cause:** a tree is deleted name by name, up to the first refusal. The files were listed only inside the folder, and nothing said so.
- **Fix:** a `DELETE` first asks whether the user may list and change each directory, and minds sticky ones. If not, it takes nothing, and names the obstacle. After any other failure the page says that part may be gone, and where that is listed.
- **Cost:** up to three more reads for each directory, one after another. Not timed.
- **Limit:** a token for the tree alone cannot ask about the directory above. If that forbids the removal, the tree is emptied first.
- **For users:** a WebDAV `DELETE` no longer clears the rest of a tree of which part is forbidden. The Go client has `Dir.CheckWritable`.
- **Tests:** `TestX4500...` in `test/access`.
