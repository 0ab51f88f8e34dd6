# 122. A thousand nodes

*2027-01-05.*

On a grid of 1,005 nodes, about four on each of 229 machines, reads failed with `EIO` when a crowd of new mounts dialled the same stores at once.
A client that a store's handshake limiter turns away now backs off, and its reads wait.
