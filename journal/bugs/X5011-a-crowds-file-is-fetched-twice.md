# X5011. A crowd's file is fetched twice

- **Found by:** [1,000 readers of one file of 200 MiB,](../713-where-the-time-goes-in-0.5.0.md#a-crowd-of-readers) through four relays whose network was full for 100 s.
- **Showed:** the relays fetched 545 and 460 MB of a file of 210. Every byte was right.
- **Cause:** not traced. They also served 2 to 3% more than was read, so readers may have asked a second relay for blocks that were late.
- **Open.**
- **Test:** none.
