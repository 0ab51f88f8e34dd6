# X4932. A catch-up stops short

- **Found by:** `twinfs_single_site_files` [on 41 machines](../680-where-the-time-goes-in-0.5.0.md), after the primary's site had been cut off for 30 s under 8,000 small saves a second.
- **Showed:** the count fell from 267,277 to 57,736 within 24 s of the heal, stood for 8 s, fell to 31,214, and crept to 27,433 at 53 s. It stayed there for the 92 s until the next fault, through idle spells and a hand-over.
  Both sites were in sync, every store was up and had room, and no warning was logged. The files were counted as at risk throughout, and were read back right.
- **Cause:** not traced.
- **Open.**
- **Test:** none.
