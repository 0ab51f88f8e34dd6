# 432. Release 0.4.0

*2027-01-09.* How the release is named, and what was checked. Fixes that came after 967eb73a were not part of these runs, unless a row says so.

## Its line in the table

`deploy/releases` gives each release's commit, which the packages' version, the protocol's check and the upgrade tests read. A commit cannot name itself, and fixes were still arriving.

| option | |
|---|---|
| a provisional commit, and a last commit to correct it, as for 0.3.0 | each later fix makes it wrong, and the packages become `0.4.0+DATE`. `.ci/lint` would compare the protocol with 0.4.0's own, and no longer with 0.3.0's |
| a tag | a copy of the source may lack it, and then a test skips |
| no line | the packages would be `0.3.0+DATE` |
| **`HEAD`** | always exists, and is never stale. But the first change after the release must replace it |

The upgrade tests choose their release by its protocol, so they still start from 0.3.0. `.ci/lint` now passes over `HEAD`.
`TestTheTableOfReleases...` fails if `HEAD` is still there when the changelog has a newer section, or the protocol has moved on.

## An upgrade, as an operator does it

The upgrade tests give `finish-upgrade --force`, since the lab's console stays on the old release. So the nodes were also run by hand, with no lab and no emulated link.
Eight writers saved files of 100 bytes to 1.5 MB, with a few names far busier than the rest, and two in five by a rename. Each file was read back at once through the other site's mount.

| stage | saves | errors or wrong answers | slowest save and read |
|---|--:|--:|--:|
| all on 0.3.0 | 331 | 0 | 0.2 s |
| 11 servers replaced in turn, in 34 s | 2,265 | 0 | 0.5 s |
| gateways replaced | 177 | 0 | 0.3 s |
| mounts replaced while idle, and then `finish-upgrade` under load | 601 | 0 | 0.4 s |

A plain `finish-upgrade` refused while the clients were old, and succeeded in 0.2 s once they were new. All 719 files were then right at both sites, and `fsck --verify` found no damage in 5,492 copies. 0.3.0's `ls` was told to upgrade.
This was one run. The gateways had no load, and one of the four had not started on 0.3.0, as its port was in use.

**A restore in mid-upgrade.** On new servers, 0.3.0's `snapshot restore` put back an overwritten file, a deleted one and a deleted symbolic link. It named four others and exited 1: one renamed, one linked, one with a new mode, and a renamed symbolic link.
So did the new command through an old mount. With no mount, it restored all four. The changelog says so.

## The other checks

| check | result |
|---|---|
| disks of 0.1.0, 0.2.0 and 0.3.0, after a crash of every node (`TestTheDisksOfEveryReleaseOpenWhole`) | each opens whole, in 63 to 65 s with its build |
| `deploy/package/build.sh`, in a fresh clone | a .deb and an .rpm of plain 0.4.0, 39 MB each, in 93 s |
| `deploy/package/try.sh` | passes, in 15 s. The .rpm was not installed |
| 64 MiB and 200 small files, saved through one mount and compared through the other, outside the checkout | right with the package's program, and with `go install`'s. The grids were ready in 1.7 and 2.2 s |
| the README's `go run ./cmd/twinfs up`, in a fresh clone of a922a734 | ready in 68 s, with its build. After `lab kill northgate`, the other site gave the file in 2.0 s |
| the README's `go test ./...`, in that clone | all 113 packages that have tests pass, in 967 s |
| six tests of upgrades from 0.3.0, on 3600ea48 | all pass, and none skips |

These ran on four cores of a machine whose load average reached 300, so the times say little. One matters: `internal/client/files` took 437 s of the 600 that `go test` allows a package.

## The release as it landed
*2027-01-10.* The commit described above did not pass CI. The release is that work, with X4400 to X4403, X4480 and X4482 fixed, behind [the new CI](444-a-dependable-ci.md).
With their commits added to the table of releases for one run, the disks of 39cf0818 and 672658a4 also opened whole. A running grid of 672658a4 was not upgraded node by node.
`twinfs-test job` ran as the README has it: a source tree and 1 GiB of large files were saved while a site was killed, no save failed, and every byte read back right.
