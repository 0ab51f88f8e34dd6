# X200. A read into a mapping undid another machine's truncation

**Found by** a tester of the first fixes.

**Showed.** A file was cut to 1,000 bytes while another mount was reading into a mapping of it. It ended with all 98,304 again.
**Cause.** [F11](F11-reads-into-mappings.md)'s fix saved those bytes as an ordinary write, cut to a size that the mount had learnt earlier.
**Fix.** They are merged as mapped pages are (`Handle.SaveStores`): on condition that the range is still in the file, and unchanged.
**Test.** `TestX200AReadIntoAMappingDoesNotUndoATruncation`, in `test/posix`.
**Cost.** Such a read also fetches the bytes that it replaces.
