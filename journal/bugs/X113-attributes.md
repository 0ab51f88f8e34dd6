# X113. A document's attributes got past G15's limit

- **Found by** a tester of the first fixes.
- **Showed.** 24 requests, each of one element with a million attributes, took 530 MiB of the gateway, where a key is allowed about 300.
- **Cause.** Only elements were counted.
- **Fix.** Equals signs are counted too.
- **Test.** `TestX113...` in `test/s3`.
- **Cost.** A document with over 120,000 of them is refused, even if they are in its keys.
