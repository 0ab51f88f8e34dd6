# X1645. The gateways, the commands and the Go client followed planted links

- **Seen:** a documented limit. A link that another user left in a sticky directory chose which of the victim's files a save overwrote, or a read showed.
- **Fix:** the client's walk keeps the rule of `fs.protected_symlinks`, in the middle of a path too, as a mount does.
- **Cost:** one more look-up for each link that is followed and is not the caller's own.
- **Left:** in a directory that is not sticky, or that only a group may write, a local disk follows such a link too.
- **Test:** `TestX1645...` in `test/access`.
