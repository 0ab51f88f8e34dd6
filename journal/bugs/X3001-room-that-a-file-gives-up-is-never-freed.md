# X3001. Room that a file gives up is never freed

- **Found by** independent testing of the core.
- **Class:** other promise.
- **Promise:** stores use no more than the live data, 10% and 16 MiB each.
- **Showed:** on a healthy grid, three files of 100 MiB were truncated to 55 MiB. A site's two stores went on using 301 MiB, where 214 are allowed. Truncated to 45 MiB, they gave the room back.
- **Cause:** `Blob.mostlyDead` (`meta/catalog/compact.go`) has a blob rewritten only if over half of it, and 64 KiB, is dead. So files that are truncated or overwritten in place can keep twice their size for good, and no quota counts that. By reading, a file of under 64 KiB that is cut to one byte keeps all its room.
- **Fix:** open. Count each store's dead bytes inside blobs, and rewrite the deadest while they pass the bound, as is done for packs.
- **Test:** [the find](../../test/finds/X3001-room-that-a-file-gives-up-is-never-freed.py).
