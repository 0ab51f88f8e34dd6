# 413. What the net does not give up

The safety net yields to saves, so a file that was removed on an old answer could be lost for good (X3550). But deleting must free room on a full site. The net has to tell the two apart.

| keep despite a shortage | outcome |
|---|---|
| all that the net has | Reasoned only. No deletion through a gateway would free room for a week. |
| whatever changed in an absence | Reasoned only. A site is fullest just after an outage, and deleting that outage's files would free nothing. |
| the same, if any server gave a flagged answer | Not built. It would cover two clients (X3790), but nearly every cut has such an answer, so it costs as much as the last. |
| **the same, if the destroying client had a flagged answer within a day** | Chosen. |

Nothing is held while the absence lasts, or scratch files could fill the sole site. The owner's quota still bounds the net, since a client's word is not checked.

A net's keys are in order of time. So one key for each owner lists the spans of time to spare, and eviction scans around them. A mark on each file would have had every round read past all the marked ones.
Whatever else the owner's net takes within a span is spared too.
