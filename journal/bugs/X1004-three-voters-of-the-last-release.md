# X1004. Three voters of release 0.1.0 still elect a stale site

- **Found by** [X956](X956-old-voters-hide-empty-disks.md)'s fixer, by reading, and then shown on real processes.
- **Shows:** in mid-upgrade, a sole site's servers and the witness start on empty disks. If a stale server and two more voters still run 0.1.0, they elect it.
  It takes writes, and a confirmed file is missing. As in [X912](X912-three-empty-disks.md), its copies were then deleted.
- **Cause:** X912, in 0.1.0's code. It is listed because this release promises to work beside that one.
- **Fixed, for the copies on upgraded stores** (`store/oldprimary.go`). Their site keeps them until `twinfs node release`, after the upgrade too.
  - A store whose site goes on alone under a primary of 0.1.0 registers again. A primary of either release that does not know that incarnation stops deleting there.
  - A store that has a [milestone](X960-two-empty-disks-and-an-old-one.md) deletes nothing for a primary of 0.1.0, which cannot check it. The next upgraded primary does.
    That alone would not do: if 0.1.0 went on alone, there is no milestone, and its upgraded successor deletes the copies.
- **Cost:** under a primary of 0.1.0, a site's loss makes the other's upgraded stores register once more. Over four such losses with four writers, no save failed, and the slowest took 1.8 s, with the wait for the site to be dropped.
  If such a primary follows an upgraded one, upgraded stores free no space until it is upgraded or replaced.
- **No fix for the election:** the three are a majority, and need no message from a node of this release. Their primary then answers clients by itself.
- **No fix for stores of 0.1.0,** which obey it.
- **Not covered:** a primary of 0.1.0 that drops a single server, not a site. Stores are not told of that; each would have to keep asking for the status, which was not built.
  The moment before a store hears of the parting is as in [X1001](X1001-no-store-heard-of-the-parting.md).
- **Tests:** `TestX1004...` in `test`, with that release's binary. The one for the election is expected to fail.
- **Ended:** voters of 0.1.0 can no longer share a grid with this build, since [protocol 4 has gone](../130-retiring-a-protocol.md), and so have the stores' rules above. The election's test now runs three voters of 0.2.0, and passes.
