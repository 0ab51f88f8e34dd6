# 440. The net beyond a quota

[413](413-what-the-net-does-not-give-up.md) bounded what nobody may have seen by its owner's quota, or the net would be free storage. So two outages in a week could push the first one's files out (X4081).

| option | outcome |
|---|---|
| Ignore the quota unless room is short. | Reasoned only. One user could fill the stores to four fifths, or the metadata's disks to the brim. |
| Refuse the owner's saves until they empty the net. | Reasoned only. It puts a new refusal on every save's path, and the net is promised to count against no quota. |
| Decide for each file whether it dates from the absence. | Reasoned only. It is exact, but every round would read past all the spared files. |
| **Each span adds up what dates from the absence, and the net may pass the quota by that.** | Chosen. |

All that is added up existed when the absence ended, and so was within the quota then. Bytes that were saved later do not count. Otherwise empty files that were made in an outage could each be filled and deleted.

The sum is a key of its own, so the spans' format is unchanged. It does not shrink when a file is restored, so until the span is forgotten the net may hold that much of something else in its spans.
Beyond the sum and the quota together, the oldest still go first, seen or not (X4282).
