# 495. Tests by subject

## The problem

A review of the design found that nobody could ask for "the tests of large uploads". 143 files lay flat in the package `test`, with 486 tests and benchmarks. Most tests' names start with a bug's ID, so `-run` was no help.

## The subjects

| in `test/` | tests and benchmarks | in `test/` | tests and benchmarks |
|---|---|---|---|
| `saves` | 38 | `recovery` | 61 |
| `uploads` | 11 | `upgrades` | 12 |
| `failover` | 64 | `history` | 63 |
| `partitions` | 43 | `accounts` | 12 |
| `slow` | 29 | `operations` | 13 |
| `disks` | 19 | `commands` | 38 |
| `repair` | 24 | `mounts` | 59 |

[CONTRIBUTING.md](../CONTRIBUTING.md#subjects) says what each holds. No Go file is left at the top of `test/`.
Files moved whole, by their main subject, and 18 with private names were renamed: `jammed` is `slow/no_new_connections`, for one.
One test left its file: `TestX3171...` went to `upgrades`, whose helpers it uses.

## What was chosen

| question | choice | the other way, and why not |
|---|---|---|
| helpers of several subjects | They are in `test/gridtest`, exported. | A package for each kind would add imports to most files. Only `gridtest/judged` is apart, since `test/oracle` imports `gridtest` and must not link the other checker. |
| the six commonest, such as `succeed`, which 90 files use | Each package's `helpers_test.go` gives them their old names, as variables. So does `failover` for `row` and `survives`. | Writing `gridtest.Succeed` everywhere reads better. But it would change the lines that waiting patches change, and hide more renames from git. |
| methods of `copyGrid` that one subject needs | `repair` and `recovery` embed `gridtest.CopyGrid` in a type of their own. `rewrite` and `awaitAudit`, each alone in its package, became functions. | In `gridtest`, 20 methods would be far from their only tests. |
| the limit of `TestX880...` | It is still 12, for the sum over all of `test/` but `access`, `attack` and `s3`, which it never counted. The sum is 12, as before. | Twelve for each package would allow 180. A list of the packages to count would miss the next one. |

Beyond their capitals, these helpers have new names: `oRelay` is `InterceptLink`, `oSetLink` is `NarrowLink`, `sBytesOfLargeCopies` is `BytesOfLargeCopies`, and `judgeUnderFaults` is `judged.UnderFaults`. `theWitness` repeated `gridtest.Witness`, and is gone.

## Checks

| check | result |
|---|---|
| `-list .` before and after | the same 486 names |
| each declaration's tokens before and after, ignoring the case of names, `gridtest.`, `judged.` and the five names above | 777 of 794 are the same. Six have `../..` for `..`; six are or call `rewrite` and `awaitAudit`; four assign an unused error to `_`, for the linter; one was `theWitness`. |
| `.ci/lint`, `go vet ./...`, `test/layout` | pass |
| `go test` of the 14 packages, side by side on four cores | 37 pass and the rest are long; 86 s, with building |
| in lanes, tests that use relative paths, among them one that builds a release in each of two packages, and that of bad input | all 9 pass |
| in lanes, the 213 cheapest long tests, with `uploads` favoured | 196 pass, 16 are of open bugs, and `TestX4401...` failed |

That failure was X4484, with its message, in a tree that lacked the fix. With the fix it passed, once.
Of the 16 open bugs' tests, `TestX3555...` passed; its bug shows on overloaded cores.

## Applying other patches on top

Use `git am -3`, which follows the renames. Tried with what the patches for slow machines, small saves, bytes and reads change in `test/`, each series by itself: no conflict. The results were searched for names that are declared twice, but not compiled.

- `test/slow/main_test.go` is the same, byte for byte, as the one that the patches for slow machines add.
- When `test/saves/primary_test.go` arrives, delete `test/saves/main_test.go`. When `test/uploads/named_test.go` does, delete `test/uploads/main_test.go`. Each newcomer has a `TestMain` and a package comment; widen the comment with the deleted one's words.
- `test/uploads` has no short name for `gridtest.Noise`, because `named_test.go` has another `noise`.
- `test/caching` is not made here.
- If `.ci/times` conflicts, take the other side's, and let a whole `twinfs-lanes -update` rewrite it. Until then the moved tests count as quick, and start in a worse order.
- A patch that adds a file at the top of `test/` needs it moved to a subject.
- `.ci/check` takes a test whose helpers were renamed for a changed one, and would run hundreds ten times each. Give it a commit after the sort, and judge the sort by `.ci/run`.

## What is left

- About 230 long tests, the dearer ones, have only been compiled. They include the table of faults, the harming of each kind of file, and `TestTheDisksOfEveryReleaseOpenWhole`. Nothing ran under the race detector, and neither benchmark ran. So run `.ci/run` first.
- `go test ./...` has not run on a large machine since. The one package ran at most 12 tests at once. The 14 can fill the shared limit on grids, which is 28 on 32 cores, and each links its own `twinfs`. If that starves them, lower the limit in `gridtest/slots.go`.
- The older packages keep their own small helpers, such as `must`.
- Entries in `journal/bugs` still say "in `test`", which now means somewhere below it. The patches in `journal/patches` keep the paths of the commits that they apply to.
- A file with several subjects was not split. `failover/scenarios_test.go` also tests repair, and `recovery/withdrawn_trust_test.go` accounts.
