# X4582. An immutable part keeps the rest of a tree shared

- **Found by:** using the two features together.
- **Showed:** `twinfs share --remove` stopped with an error at an immutable subdirectory, each time. 600 of the 602 files beside it stayed shared. `chmod -R`, `chgrp -R` and `setfacl -R` stopped too.
- **Cause:** a walk goes on only past the failures that concern one file, and this one was not listed.
- **Fix:** it is.
- **Test:** `TestX4582...` in `test/commands`.
