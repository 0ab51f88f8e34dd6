# X3397. A handled signal interrupted a create

- **Found by:** running D5's script again.
- **Showed:** an `O_EXCL` open gave `EINTR`, and then `EEXIST` for its own file.
- **Cause:** since D9's fix, the kernel asks for a new file's attributes before it opens it. That request waited for the commit, and gave way like any question.
- **Fix:** the maker's requests about its new file give way only to death.
- **Test:** `TestX3397...`
