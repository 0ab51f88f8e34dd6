# U11. A restore that failed at a quota had removed the present file

- **Found by:** independent testing as a researcher.
- **Showed:** the name had neither the old file nor the new.
- **Cause:** the client removed the name, and then committed its copy.
- **Fix:** the copy's own commit takes the name.
- **Test:** `TestU11...`.
