# X1120. A killed program's `fcntl` lock was freed before its mapped stores were saved

- **Found by** a tester of the clients.
- **Showed:** a program took `lockf`, stored 16 MB to a mapping, and was killed. The next holder, at the other site, read the old bytes, and seconds later the new ones.
- **Cause:** a dying caller stops waiting for the merge of its pages, which goes on in a vnode of its own. The unlock waited only for the shared vnode's saves.
- **Fix:** a vnode lists the `Pages` that have stores to save. Releasing or weakening a lock waits for those too (`vnode.publish`), in the background if its caller has gone.
- **Test:** `TestX1120...` in `files`.
- **Cost:** the lock outlives the killed program until its stores are saved, as it did for its writes.
