# X3043. The console asks for a removed store

- **Found by** independent testing of the operator's tools.
- **Class:** wrong answer.
- **Promise:** the status says what is wrong, and a changed `cluster.toml` needs no restart.
- **Showed:** a store was drained and removed. A running console, whose `cluster.toml` no longer had it, went on calling it down. It said that older files may have a copy there, and to start it. `twinfs status` does the same on any machine with the earlier file, which `node remove` does not say to copy.
- **Cause:** `stores` (`admin/status/report.go`) calls down each configured store that the primary does not list, and the primary leaves removed ones out. The console reads its configuration once.
- **Fix:** the servers name the removed stores, and the status leaves those out.
- **Test:** `TestX3043...` in `test`.
- **Cost:** one more field in `Status`.
