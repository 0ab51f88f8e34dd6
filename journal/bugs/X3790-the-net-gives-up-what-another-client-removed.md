# X3790. The net gives up what another client removed unseen

- **Found by:** a review of what [X3550](X3550-the-net-gives-up-what-nobody-has-seen.md) left.
- **Shows:** one client reads a file's old contents, and another removes the file. Other saves fill the stores, and it is given up early. So is one beyond its owner's quota, or whose path alone changed.
- **Cause:** only the client that had the flagged answer knows of it.
- **Fix:** the server that gave the answer tells the others in its gossip, and the primary then treats every client as misled for a day. A directory's move in the absence counts as a change. See [429](../429-servers-tell-of-flagged-answers.md).
- **Cost:** in that day, deleting an outage's files frees no room until `twinfs trash empty`, whoever deletes them.
- **Later:** [X4081](X4081-the-net-gives-up-what-passes-a-quota.md). [X4282](X4282-the-net-gives-up-what-a-link-led-to.md) is still open.
- **Tests:** `TestX3790...` in `test`, `meta/namespace` and `cluster/replication`.
