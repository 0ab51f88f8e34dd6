# X680. A server that had been dropped unawares vouched for a site's old disks

**Showed.** The witness was down, and one site's metadata disks were backed up. The standby at the other site was paused, and dropped, and a file was saved. The primary died,
the backups were put back, the standby woke and the witness started. They took writes and gave the old contents, unflagged.

**Cause.** [X530](X530-old-disks-at-both-sites.md) took one server that had not restarted for proof of the membership, and one at each site for proof without the witness.
But those need not have been in the majority that last changed it.

**Fix.** Unless three servers are vouched for, the witness must be heard before an election. If only one is, and both sites are listed, so must its neighbour. [X681](X681-dropped-unawares-with-old-disks-at-both-sites.md) closed what was left.

**Test.** `TestX680AServerThatWasDroppedUnawaresDoesNotVouchForOldDisks`.

**Cost.** If both of a site's servers restart together while one at the other site is down, writes wait for that one, which can start on an empty disk.
If two servers are down or have just restarted, an election waits for the witness.

**Found by** a tester of X530's fix.
