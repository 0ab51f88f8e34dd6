# J31: a full project elsewhere undid renames that were written behind

- **Found by:** independent testing of write-behind.
- **Showed:** on a healthy grid, a rename over a file with versions returned 0, and was dropped with those that followed.
- **Cause:** the replaced file goes to the trash of its versions' project, whose quota refused it. A shadow cannot see that project.
- **Fix:** a server decides any rename that replaces a file with versions. Letting answered changes pass limits on bytes would let a modified client pass them too.
- **Test:** `TestJ31...`
- **Cost:** such a rename takes a round trip.
