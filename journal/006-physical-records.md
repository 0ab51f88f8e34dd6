# 6. The journal carries keys and values, not operations

*2027-01-04.*

## The problem
Four servers must hold the same namespace. A follower must also know whether a record that is not yet
committed touches an answer, and a returning site needs the list of keys that changed.

## Options (reasoned, not measured)
1. **Operations,** which every server runs through the rules. Records are small, but every follower
   reads before it writes, the rules must behave alike in every version during a rolling upgrade, and
   the keys that a record touches are known only by running it.
2. **The puts and deletes that the primary's run of the rules produced.** Chosen. Followers write blindly,
   "does a pending record touch this?" is a look-up, and the changed keys fall out of the journal.

The price is larger records. Transactions that wait together share one record, which merges their
writes to hot keys such as a directory's times.
