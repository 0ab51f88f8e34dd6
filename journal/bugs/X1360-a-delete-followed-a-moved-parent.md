# X1360. A DELETE of a tree went on after a directory above it was moved

- **Found by** a tester of the clients.
- **Showed.** With no fault, it removed a file that was saved under the new path, and got 204.
- **Cause.** X110's condition was on the top's name in its parent, which a move of the parent leaves true.
- **Fix.** Each removal also depends, at the primary, on the parent's path (`Expect.way`). A check by the client before each page would still remove a file that replaced one already listed.
- **Test.** `TestX1360...` in `test/access`.
- **Cost.** A look-up for each level in each removal, and a field in protocol 5, which a primary of release 0.1.0 ignores. Such a DELETE gets 409.
