# X3004. A mount's map of users goes backwards

- **Found by** independent testing of the core, as ordinary users.
- **Class:** security.
- **Promise:** no change rests on a flagged look-up, and a user reads only what modes and ACLs allow.
- **Showed:** while Southmere was cut off, a centre renumbered ada and gave her old number to bob. Its mount took the new map, and refused bob her home. The centre then lost Northgate for 11 s. After the heal, on a two-site grid, bob read and deleted a private file that she had written since the renumbering.
- **Cause:** `Map.refresh` (`client/idmap/idmap.go`) takes any answer whose version differs from its own, even a flagged and older one. The mount acts by that map until its next refresh, and the primary believes it, since ada is still one of the centre's users.
- **Fix:** a flagged map is taken only if it is the first, or newer. While a mount goes by such a map, its requests carry the centre's own number, and a server refuses one that is no longer that user's.
- **Test:** `TestX3004...` in `internal/client/idmap`.
- **Cost:** one field in `Caller`, which 0.3.0 ignores.
