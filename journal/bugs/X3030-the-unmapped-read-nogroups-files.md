# X3030. A centre's unmapped users read an imported file of mode 640, if its group was `nogroup`

- **Found by:** independent testing of a centre whose numbers differ from the grid's.
- **Class:** security.
- **Promise:** security.md: whoever is not mapped "can read what is open to all".
- **Showed:** a file of ada's, with group 65534 and mode 640, was imported by `twinfs sync --centre`. A local user with no account on the grid could not read the original, and read the copy.
- **Cause:** `accounts.Resolve` gives the anonymous principal the group 65534. `owns` in `namespace/permission.go` allows for that as an owner, but `InGroup` does not.
- **Fix:** an anonymous principal gets no right that others lack. An entry for nobody or `nogroup` can still shut it out.
- **Test:** `TestX3030...` in `internal/meta/namespace`.
- **Cost:** None.
