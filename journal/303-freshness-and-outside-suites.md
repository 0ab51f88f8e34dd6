# 303. Freshness at length, planted flaws, and outside suites

*2027-01-08.* All on 4ae41132, on four busy cores.

**Problem.** `test/freshness` had never been run to two million checks, nor tried against the rules that remain since [271](271-no-name-can-be-lent.md).

**The one run failed, and so stopped, at 1,870,905 checks,** after 46 minutes, 188,584 changes, 407 freezes and 203 cuts. One `sendfile` gave `EINTR`. No call gave an old or wrong name, size or byte.
That call ran beside an append through the readers' mount, from 2,368 bytes to 3,984. It is probably [190](190-no-size-grows-over-padding.md)'s `EINTR`, which docs/posix.md allows if another machine has shortened the file.
But the record does not show whether one had, so that is unproved. The test allows no `EINTR`. It was neither changed nor run again at that length, and was not run with `-hot`.

Ten rules were then broken, one at a time, in runs of up to about 40,000 checks.

| flaw | checks when the run had failed |
|---|--:|
| answers are reused with no lease | 13,206 |
| the lease is taken to last three terms | 2,832 |
| a recall is answered, but the callback is kept | 5,022 |
| a refused callback counts as granted | 15,268 |
| old pages are not dropped | 3,982 |
| kept pages serve any version | 2,664 |
| the kernel's size is not raised | 8,233 |
| an answer is reused before its verdict | **missed** |
| an answer relies on a later callback | **missed** |
| a listed subdirectory needs no callback of its own | **missed** |

`TestACacheNeverGivesAnOldAnswer` catches all three of those within 3 s. The first two need a race that the stress test seldom makes.
The third is a gap: the test lists no parent, and does not judge a directory's mode. [A patch](patches/303-directories-modes.patch) catches it in 11,653 checks. It missed the release.

**Outside suites,** as in [158](158-outside-suites.md), at 9 ms. pjdfstest passed all 8,798 checks at the primary's site. fsx passed 20,000 operations there with `-c 50`, kept from dropping the kernel's caches, and 40,000 at a centre.
