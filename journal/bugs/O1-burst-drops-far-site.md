# O1. A burst of small files on a full link dropped the far site

**Found by** the review of 0f0cbb5.

**Showed.** With nothing cut, most closes of a burst succeeded with the file at one site.

**Cause.** A follower was "too slow" 8 s after a record was numbered, though it was acknowledging all the while. The journal's window can hold more than 8 s of a narrow link.

**Fix.** Every such limit runs from the server's last progress (`replication/disks.go`), and so does the time after which the grid says that it is read-only. A follower that has
synced all that has reached it is given 30 s for the next batch.

**Test.** `TestO1ABurstOnAFullLinkStaysTwoSite`.

**Cost.** Writers go at the pace of the slowest server that still advances. If only the journal's connection is lost, and not the voter's, the drop takes 30 s and not 8.
