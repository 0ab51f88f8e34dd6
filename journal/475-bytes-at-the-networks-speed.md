# 475. Bytes at the network's speed

*2027-01-10.*

## Unsaved bytes have a package

Buffers, their uploads, their moves and the shares of the spool were four files of `client/files`, and reached into its handles.
They are now `client/files/unsaved`, which knows nothing of files. It reaches back by two small things: an `Access`, which gives grants, and an `Owner`, which is asked to give a buffer up.
