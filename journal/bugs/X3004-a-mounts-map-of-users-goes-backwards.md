# X3004. A mount's map of users goes backwards

- **Found by** independent testing of the core, as ordinary users.
- **Class:** security.
- **Promise:** PR37, that no change rests on a flagged look-up; PR144 and PR147.
- **Showed:** while Southmere was cut off, a centre renumbered ada and gave her old number to bob. Its mount took the new map, and refused bob her home. The centre then lost Northgate for 11 s. After the heal, on a two-site grid, bob read and deleted a private file that she had written since the renumbering.
- **Cause:** `Map.refresh` (`client/idmap/idmap.go`) takes any answer whose version differs from its own, even a flagged and older one. The mount acts by that map until its next refresh, and the primary believes it, since ada is still one of the centre's users.
- **Fix:** open. A flagged answer must not replace a map that came unflagged. A map that did come flagged should be fetched again before any request goes to a server with a lease.
- **Test:** [the find](../../test/finds/X3004-a-mounts-map-of-users-goes-backwards.py).
