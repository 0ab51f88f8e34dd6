# X4340. A store's removal counts on a site that has just died

- **Found by:** independent testing of [X4202](X4202-a-removal-counts-on-a-dead-store.md)'s fix. It is older than that.
- **Promise:** `node remove` is refused while a file may depend on the store, and gives up saved data only with `--force` (runbook.md).
- **Showed:** one of Northgate's stores had been given up, and its copies were still being made again, when all of Southmere was wiped. `node remove` then said that the store's disk could be reused.
  Once that was wiped, its file gave `EIO`. Five seconds later the removal is refused, and the file survives. It is also refused if only Southmere's stores are lost.
- **Cause,** as read: `hearFrom` in `meta/repair/confirm.go` does not wait for a store whose site is out of sync. But `othersSuffice` in `admin.go` counts on that store until it is missed, three seconds after its death.
- **Fix:** only a site whose stores were asked can vouch for copies.
- **Test:** `TestX4340...` in `meta/repair`.
