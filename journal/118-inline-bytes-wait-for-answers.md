# 118. Inline bytes wait for the stores' answers

*2027-01-05.*

## The problem
Two seeds of [the simulation](098-deterministic-simulation.md#the-last-run-and-what-is-open) lost small files: 6000048 at 58a53a2, and 9030014 at bb913d8.
Both were replayed, with a line printed for each copy that was recorded and each blob that left the journal. Every blob that was left with only spare disks had the same story.
Destaging made one copy on a store that ran on a spare disk. That store was killed. Another started, on its own spare, and took the second copy.
The first had been dead for 1.4 to 1.9 s, and a store is missed only after 3. So the catalog saw two copies, and gave up the inline bytes,
though the two had never been on running disks together. A surplus copy is not deleted on such evidence.

A new fault, `spare-disks-in-turn`, does just that, and showed a second way. With destaging cured, a draft of it still lost files in 7 seeds of 21.
An upload that has one receipt goes on trying for the other. If the new store could not fetch from the first, the client sent the bytes again,
and kept the first's receipt. The `close` then succeeded with one running copy.

## The options
- **Miss stores sooner** (reasoned). The window shrinks and stays, and busy stores are marked down.
- **Keep inline bytes until each store's next heartbeat** (reasoned). It needs a second transaction for every file, and a second's worth of saves stays in the database.
- **Ask the stores again after every batch,** as deletion does. Built first. A batch is only a few dozen files, and the two requests cost about 20% more of the stores' processor time, and 7% of the metadata servers'.
- **Ask again unless every receipt has only just come.** Chosen. A receipt is itself an answer, if it came within 100 ms of the order, from the incarnation that was known before the order.

| µs of processor for a file of 4 KiB, at 2,000 a second | metadata servers | stores |
|---|---|---|
| before | 901 / 846 / 770 | 185 / 179 / 176 |
| always asking | 966 / 864 / 849 | 225 / 210 / 217 |
| before, in a second series | 719 / 648 / 1,493 | 162 / 168 / 216 |
| asking unless the receipts are fresh | 594 / 741 / 1,276 | 150 / 195 / 177 |

Each series ran in turn, on a machine whose load from other work was 70 to 400. The second shows no cost beyond that noise.

## The rule
Bytes are given up for copies, and a save rests on copies, only if their stores have just answered.

- **Destaging** ([confirm.go](../internal/meta/repair/confirm.go)). A copy from an earlier batch is read through, as for a deletion, and the stores are asked again by the same function.
  The catalog is told which copies answered, and counts no others. Repair for a save that waits asks nobody, and so leaves the inline bytes to the next batch.
- **Compaction** asks both stores again before it gives up its sources. No seed found that; it had the same shape.
- **An upload** pings any store whose receipt is from an earlier attempt, unless the last copy was fetched from it. If there is no answer, it makes another copy.
  Only a first attempt's receipts [go straight to the primary](095-receipts-go-to-the-primary.md), so a far save whose first attempt fails takes up to 100 ms longer.

| seeds of `spare-disks-in-turn` that lost files | |
|---|---|
| with `-plant inline-trusts-receipts` | 9 of 21 |
| with `-plant upload-trusts-receipts` | 13 of 21 |
| with both cures, always asking | 0 of 105 |
| as it is now | 0 of 63 |

**Later:** an answer to a ping was not enough. The store may have started again on another disk while the bytes were being sent a second time, and the primary
believes the old receipt until it has registered. So the upload also reads no bytes of that copy, which fails if the store lacks it.

## What is left
A disk can fail after its answer and before the commit, and a record that has been numbered cannot be called back. That is as if it had failed just after the commit,
and no order of steps prevents it. What now holds is that both stores were running at one moment. `chaos` never runs two spare disks together, so it can no longer
take away both copies, and neither it nor the judge has been changed.
