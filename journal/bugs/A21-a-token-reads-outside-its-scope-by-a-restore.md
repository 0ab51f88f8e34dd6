# A21. A token read what its user had written outside its scope

- **Found by:** independent testing of tokens.
- **Showed:** a file that had been moved out, edited and deleted came back with the edit as a version.
- **Cause:** as V6.
- **Fix:** as V6. A restore needs a scope over the whole project, and now takes nothing from outside it.
- **Test:** `TestA21...`.
