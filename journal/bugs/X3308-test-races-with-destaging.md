# X3308. `TestX1490...` raced with destaging

- **Found by** CI, under the race detector: "the file no longer exists".
- **Cause:** the test forges a reply with a false inode number, so its bytes must be inline. It checked that of an earlier reply, and repair could move them between the two. A pause there made it fail.
- **Fix:** it checks the reply that it uses. Its assertions are the same.
