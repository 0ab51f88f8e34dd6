# 700. Loose ends before the release

*2027-01-10.* These are from [the list](602-the-gate-and-what-is-left.md) of what nobody had checked.

## The queue of locks is simulated

No simulated program waited for a lock behind another, so the order of the queue and its lapsed places rested on unit tests ([674](674-breaking-large-repeats-first-waves-and-hand-overs.md)).
Now three programs on each mount wait for one `flock`, and one of the three is interrupted and returns up to 3 s later.

| | result |
|---|---|
| seeds 1 to 8, by statement coverage | all of `lockqueue` but its limit on places; none failed |
| the planted `newest-waiter-goes-first`, with no faults | found by four seeds of four, where a waiter was passed 17 to 22 times; 12 is allowed |
| twelve other seeds with no faults, and no plant | none failed |

The order is judged only for waits that no fault overlaps, since a failover forgets it.

## Fixes that had only their author's reading

| fix | what a second reading looked for | found |
|---|---|---|
| X4910 | a read that joins a refused lease, and then waits for a drop of its own locked page | nothing: it is listed as waiting, and the drop leaves it out |
| X4880, X4881 | a copy that the stores decline, and so notes no read | nothing: its caller then reads |
| X4882 | a fetched state with the same epoch and number | that is the same record |
| X4895 | a metadata server that lags behind a revocation | it admits the credential until it has caught up, as for any other read |

None of that was run.

## Three bugs stay open

[X3623](bugs/X3623-a-stores-thief-can-forge-grants.md) needs new credentials, [X3761](bugs/X3761-a-newcomer-with-no-account-passes-for-a-member.md) a history of groups, and X3793 a change in how epochs are compared.
Each would be a new format or protocol in the release's last hours, and none was built.
