# X2212: a reader could forge a block that others read through a relay

- **Found by** reading the code. The first way was documented; the second was not tried on a grid.
- **Showed:** wrong bytes, with no error.
- **Cause:** the only check was under a key that every reader has. So whoever ran a relay could change any file that he could read. And the name left out which copy was read. So a blob's uploader could leave
  a store a second copy with the same CRC, and have an honest relay cache that for everyone.
- **Fix:** the store signs each block with its own key. The name covers the layout's copies, and a store reads only its own among them.
- **Tests:** the last five cases of `TestOnlyTheBlockThatAStoreMadeIsUsed`, and "another store's copy" in package store.
