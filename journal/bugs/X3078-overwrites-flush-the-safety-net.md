# X3078. Plain overwrites flush the safety net

- **Found by:** independent testing of the gateways, against 0.3.0.
- **Class:** loss.
- **Promise:** PR128 and PR129, that the net keeps a file for seven days. Its exception for the owner's quota applies to the letter, but use that 0.3.0 did not count now brings it on.
- **Showed:** a user who had a tenth of his quota in use put one key 15 times. The file that he had just deleted through WebDAV was gone for good. 0.3.0 keeps it.
- **Cause:** since 02317422 every replaced object goes to the net, which gives up its oldest files first.
- **Fix:** open. Give up first the older contents of names that the net has more than once, or that still exist.
- **Test:** `test/finds/X3078-overwrites-flush-the-safety-net.py`.
