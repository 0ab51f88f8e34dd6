# X3078. Overwriting one key pushed deleted files out of the safety net

- **Found by** independent testing of the fixes.
- **Showed.** A deleted file was gone within seconds.
- **Cause.** Since W1's fix the net has what gateways replace, and it gave up its oldest files first.
- **Fix.** It first gives up files of which it has a later one under the same name. It looks for those among its oldest 16,384.
- **Test.** `TestX3078...` in `test/access`.
- **Cost.** Those reads, while a net is over its limit.
