# 94. Stores through mappings keep their place among other mounts' writes

*2027-01-05.*

**Problem.** The kernel does not tell a mount of a store through a mapping. So the store took its place when it was written back, over
any later write, hole or truncation from another mount. The comparison with a local disk had to skip those cases.

**Options** (reasoned; only the last was built).

- *At write-back, drop the bytes that another mount has changed since the twin was taken.* Wrong: a page can be stored to long after
  it was read, so the store may be the later of the two, and nothing says which.
- *Have the pages written back before each of another's writes, and leave them with the kernel.* The next store is unseen again, so the
  writer could never buffer.
- **Give the kernel a page only under a lease, and take the pages back when that is recalled.** A store must read its page first, so the
  mount hears of it, and recalls the writer in turn.

A mapping lease is a [range lease](090-range-leases.md) on the whole file, which conflicts with others' writes, and not with their appends or
mapping leases. It is asked for at the first page that is read while the file is open for reading and writing, so a plain save never meets it.

| question | chosen, and why |
|---|---|
| Dropping pages waits for those being read, which wait for the next lease, which waits for the drop. | The drop leaves out the pages whose reads are waiting: they hold nothing. If it meets one that the mount has yet to hear of, a second drop starts without that one. Serving those reads would leave pages under no lease. |
| The kernel writes nothing back while it truncates, and the truncation may be queued behind the recall. | A mapper's changes do not queue. The first try let the lease lapse instead, and a stress test at once got `EIO` with no fault. It also hung once, when the save of the pages queued to confirm an older one. |
| Two mappers truncate at once. | After 100 ms each says that it has stalled. Other mappers' truncations then pass its lease, and take their range from it. Writes still wait. |
| Two mappers each write part of a page through the cache, which keeps it locked. | After 1 s without progress the lease lapses. |
| What can be saved under a lease that has lapsed? | What no other mount's write has changed since. Otherwise the save fails with `EIO`, as for written bytes. |
| What if the grid is read-only? | Pages are given without a lease, since an error would be `SIGBUS` to a reader. Their stores fail. They are dropped within a second of the grid's return. |
| A write through the page cache leaves pages that were never read. | They are dropped at once. Leasing them would make disjoint writers recall each other at every write. |

A stress test also found that a recall can drop a page under a write through the cache, which is then read again without the write's
bytes. Its next write-back undid them. Such a page is now dropped again before the write returns.

**Measured,** on a very busy machine at 9 ms, in two runs that alternated with the commit before. Four mounts fill a quarter each of a 16 MiB
`numpy.memmap`, and flush: 163 and 146 ms before, 162 and 153 ms after. An SQLite insert, from two mounts in turn: 191 and 195 ms before, 208 and 195 ms after.

**Left.** A mount that reads through the page cache cannot tell a read from a mapping's, so both take the lease. An `open` elsewhere does not
recall it: opens are answered by the near site, with no word to the primary. So stores that follow the last `close` are still saved only just
after `munmap`.
