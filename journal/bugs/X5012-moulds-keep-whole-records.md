# X5012. Moulds keep whole records in memory

- **Found by:** [an hour's soak](../714-an-hour-on-0.5.0.md), which made about 580 directories a minute. 0.4.0 has no moulds.
- **Showed:** the primary grew by 30 MiB a minute, and the followers not at all. It kept that memory after handing over.
- **Cause:** a mould has its directory's inode, whose name is a slice of the value that was read. If the directory has just been written, that is part of a whole record, with other files' inline bytes. The finding counts only the value.
  By the code, all are forgotten once they count for 128 MiB. That is some tens of thousands of moulds, which may by then hold several GB.
- **Fix:** a finding copies the values that it reads. No release has the leak. Why a former primary's findings stay in memory was not traced.
- **Test:** `TestX5012AFindingKeepsNoPartOfARecord`.
