# 621. Vacancies that last

**Problem.** [A vacancy](254-the-servers-share-of-a-save.md) was the number from which on Pebble lacked a run of 256 keys, and the applier deleted it at each write to the run. That suits numbers which arrive in order.
A real mount's 128 writers finish in any order, and so do a store's copies. Once a later number had been applied, each earlier one was sought in Pebble, and then a vacancy was sought in vain.
While a batch was being applied, no new vacancy could be kept for its runs either. On 41 machines the two searches took 1.7 s of the primary's 34.6, or 6.6 µs a save.

**Now** a vacancy has a bit for each key that Pebble may have, and the number of the snapshot that it was made from. The applier only sets bits. So it is true of every later snapshot, and a run is scanned once.

The price is that the first miss in a full run, such as a look-up of an old file that has been removed, scans up to 256 keys in place of one. That was not timed.

It was timed only together with [620](620-runs-ahead-that-stand.md), where the primary's processor time for a save fell from 96 to 110 µs to 90 or 91. The other change there spares no processor time.
