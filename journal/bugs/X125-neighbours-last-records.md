# X125. A restarted server did not learn the last save before a cut

**Found by** a fault test.

**Showed.** P8's test failed on a busy machine: a file that had been confirmed at both sites was absent, flagged.

**Cause.** The cut came after the neighbour's acknowledgement and before the news of the commit. Only committed state was fetched.

**Fix.** The neighbour also sends the records after its last commit. The server adds those that follow its own last record, and cuts, commits and acknowledges nothing (`replication/neighbour.go`).

**Tests.** `TestX125AServerAtACutOffSiteLearnsItsNeighboursLastRecordsToo`, and P8's, unchanged.

**Cost.** A new message between neighbours, `Tail`, which release 0.1.0 ignores.
