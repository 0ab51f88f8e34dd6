# W2. A `COPY` of a folder with links lacked files, shared them, or destroyed them

- **Found by** independent testing of the gateways.
- **Showed.** A copy at another depth listed nothing, a `PUT` to a copy overwrote the original, and a copy over the data left links to themselves.
- **Cause.** A link's text was copied, though clients see only its file.
- **Fix.** A link that leads out of the tree is copied as its file, or refused if it leads to a directory. A `MOVE` may not replace what a link in it leads to, nor send a single link astray.
- **Test.** `TestW2...` in `test/access`.
- **Cost.** A `MOVE` of a folder onto a name in use first lists the folder, and is refused if that is over 64 levels deep.
