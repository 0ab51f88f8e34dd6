# 262. Repair watches its own batches

*2027-01-08.*

**Problem.** At 1,005 nodes, saves took up to 21 s after a site's return. The stores were choking, and repair's throttle watched only the primary's time for a change.

**Chosen.** It also cuts its allowance by a quarter whenever most batches take over a second, and four times the quickest. A majority is asked for, so that one limping store sets no pace. This has run only in the throttle's model.

**Not cured.** On four full cores, before this change, 40,000 small files caught up at about 12,000 a second when idle, and 4,000 under 1,500 saves a second. Those saves' p99 rose from 93 to 920 ms. The link was never called full while repair ran.
The throttle forgets its best time when a site returns, and learns the next while repair is running, which is the likely cause.

**Not built: pacing on a link that queues each machine apart.** The busiest sender could probe too, and the coordinator take the longer queue. But one store with a slow card or a busy processor would then set its whole site's pace.
Each sender needs a governor of its own.
