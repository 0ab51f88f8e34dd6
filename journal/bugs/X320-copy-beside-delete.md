# X320. A COPY beside a DELETE of its source copied part, and reported success

- **Found by** a developer, while working on related bugs.
- **Showed.** A COPY of a tree got 204, and replaced its destination with the first 1,024 entries. The source had been deleted meanwhile.
- **Cause.** Deleted files stay readable for a while, and the listing of an emptied directory just ends. So the copy met no error.
- **Fix.** When all that is under a source directory has been copied, the gateway checks that it still has a name and the same modification time. If not, the COPY gets 409 and changes nothing.
- **Test.** `TestX320...` in `test/access`.
- **Cost.** One more read for each directory. A tree in which names keep being made, replaced or removed cannot be copied over HTTP; `twinfs cp -r` still takes what it finds.
- **Limit.** A DELETE is still many steps. If it stands still from a COPY's start to its end, the COPY takes all that is left, as a listing would show it.
