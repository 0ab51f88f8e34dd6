# X5013. A lone site waits for a starved machine

- **Found by:** [the three failures at 1,005 nodes](../712-the-three-failures-on-0.5.0.md), where the surviving site's 200 stores were on four machines, and one lost 29 to 61% of its time.
- **Showed:** in a burst of 10,000 saves a second, calls took up to 10.7 s, against 3.8 with no such machine. While the other site caught up, saves were up to 17.5 s late, against 2.1. None failed.
- **Cause:** not traced.
- **Open.**
- **Test:** none.
