# X3078. Plain overwrites flush the safety net

- **Found by:** independent testing of the gateways, against 0.3.0.
- **Class:** loss.
- **Promise:** the net keeps a file for seven days. Its exception for the owner's quota applies to the letter, but use that 0.3.0 did not count now brings it on.
- **Showed:** a user who had a tenth of his quota in use put one key 15 times. The file that he had just deleted through WebDAV was gone for good. 0.3.0 keeps it.
- **Cause:** since 02317422 every replaced object goes to the net, which gives up its oldest files first.
- **Fix:** the net first gives up files of which it has a later one under the same name. It looks for those among its oldest 16,384.
- **Test:** `TestX3078...` in `test/access`.
- **Cost:** those reads, while a net is over its limit.
