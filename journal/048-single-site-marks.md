# 48. Single-site marks follow the save's record

*2027-01-04.*

Each file is *marked* with the sites that hold it. A save that got its record while both sites were up can be committed after one
is dropped. Its contents may be on both sites' stores, but the dropped site lacks the record that says what they are. Such a save
must not be marked as at both.

- *Mark it before confirming it.* This came first: a second transaction. But readers saw both sites in between, and for ever if
  the client had gone. A follower also worked out the mark before it waited for the commit.
- *Scan the journal at the drop.* The same gap, and a new primary would have to finish the job. Reasoned, not tried.
- *Compare numbers.* Chosen. The membership that drops a site names the first record that the site may lack. A layout's version is at
  least the number of the record that last saved it, so no field was added, though the version takes some three bytes more.

A follower takes no commit from a single-site primary until it has that membership, and an answer that waited for a commit loses any
site that was dropped meanwhile. The simulation checks every current answer against where the record has been synced.

The status's count of single-site files is by blobs, so it still leaves out the saves that were in flight at the drop. Counting
those would need a list of them, to be cleared when the site returns. A save that is numbered after the drop now ignores its far
receipt, and so is counted.
