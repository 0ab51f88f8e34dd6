# Blobs that never destage

One run of `twinfs check` ended with seven small files still in the journal. Its logs are gone, and its seed has passed
since, so the cause is not known. Seven is about one batch at that load.

Reading the queue's cursors, catch-up by index and by whole copy, and the lives of stores found nothing. Nor did 600 seeds of
random failovers, changes of mode, and dead, full, drained and wiped stores, against the real repairer. But three ways for a
blob to stay there were found:

- **An order that is never answered.** Commands have no time limit, so that a slow link is no fault, and a store is given
  up only if it fails pings. One stuck order kept its batch claimed for the primary's whole term, while later batches
  passed it. That fits what was seen, though nothing was found that would stick. Orders to destage now get 10 s. A fixed limit
  would starve a very slow link, so it doubles each time that it is met. Each time is logged.
- **Memory shared with repair.** At a store, destaging queued behind large copies, which go at the link's lowest priority.
  It now has its own. Reasoned, not measured.
- **Enough copies, but not the ones wanted.** A blob whose copy was on a draining store, with no other to be had, was never
  looked at again by the rule that lets the bytes go.

One way is intended: a blob that was saved at both sites stays in the journal while either is away.
