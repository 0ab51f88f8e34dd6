# 72. Only the changed bytes of a mapped page are saved

*2027-01-05.*

**Problem.** The kernel writes back whole pages. Ranks on different machines that fill rows of one `numpy.memmap` share the pages at
their borders, and each write-back erased the neighbour's bytes.

**Options** (reasoned; only the last was built).

- *Compare the page with the file as it is now.* Wrong as soon as the view has moved: the neighbour's new bytes differ from the
  page's old ones, and would be "written".
- *Keep a twin of each page, and write the runs that differ,* as distributed shared memory does. Right, but the double `1.0` over
  zeros differs in two bytes of eight. A gibibyte of those is 134 million extents.
- *Write from the first changed byte to the last.* Compact, and right for rows. It erases the neighbour's bytes when ranks own columns.
- *The same, merged into the newest generation, and saved if the generation is unchanged.* Right, but ranks with disjoint rows would
  undo each other's attempts, and a far mount would lose to a busy near one for ever.
- **The same, on condition that this range is unchanged.** A write can carry a fingerprint of the extents that it replaces. It is a sum
  whose terms cancel where extents continue one another, so it does not matter how either side has cut them. Only writers
  that really interleave start again, and each round has a winner.

Twins are kept in a sparse local file, and only while the file is open for reading and writing. At 2 GiB the kernel is asked to drop its pages,
and they start afresh. In a test, four clients that each store every fourth byte and save at once keep every byte, in at most eight extents.

**Considered and dropped:** saving before each write-back is answered, which would make `munmap` wait for the save. When the kernel
invalidates a file it writes dirty pages back one at a time, so that would cost a commit for every 4 KiB.

A store of the value that a byte already has cannot be seen, and is not saved. It must still set the file's time, as the comparison with a
local disk found. So when no byte of any page differs, one byte of the newest generation is saved as it is.
