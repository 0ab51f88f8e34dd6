# X1092. `rmdir` gives `ESTALE` if other machines move the directory away twice (open)

- **Found by** [X1091](X1091-rmdir-gave-estale.md)'s fixer, as what that leaves. A rename over a directory is alike.
- **Cause:** success would have the kernel show the moved directory as empty, which was X527. `ENOENT` may be false, as the name may have been replaced in one step.
- **Why it stays:** the kernel tries only twice, and an error is better than either wrong answer.
- **Test:** `TestX1092...` in `test`, marked as a known bug.
