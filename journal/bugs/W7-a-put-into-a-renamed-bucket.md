# W7. A slow `PUT` overwrote a file in a bucket that had been renamed

- **Found by** independent testing of the gateways.
- **Showed.** It got 200, and its own key gave 404.
- **Cause.** After the body, the key was followed from the old handle on the bucket.
- **Fix.** Every save follows the whole path again, from the grid's root.
- **Test.** `TestW7...` in `test/s3`.
- **Cost.** One more look-up for a key with no slash, and a few more when directories are made.
