# 436. The operator's tools, once more

*2027-01-10.* An independent check of 69e94d9c, on real processes and four cores of a busy machine. Most grids were started by hand, with no emulated link, so that `finish-upgrade` needed no `--force`.
It found [X4230](bugs/X4230-a-backup-misses-a-directorys-time.md), [X4231](bugs/X4231-the-runbooks-tar-drops-attributes.md), [X4232](bugs/X4232-runuser-takes-the-restores-flag.md),
[X4233](bugs/X4233-a-restore-misses-copies-made-since.md) and [X4234](bugs/X4234-a-count-of-changes-fails-under-load.md).

*Saves* were overwrites, renames, appends and patches of up to 1.5 MB, with a few names far busier than the rest. Each was read back through the other site's mount.
*Calls* were random ones, made both on the grid and on a local disk. Their results were compared, and so were the trees: contents, modes, owners, ACLs, attributes and hard links. Those trees were small, up to 70 paths.

## Upgrades

No save in this table failed or was read wrongly.

| run | work | result |
|---|---|---|
| 0.3.0 to 0.4.0, node by node | 2,376 saves, 575 calls, 7 snapshots | all agree, and `fsck --verify` is clean. A lock and a deleted open file lasted. The slowest save took 3.1 s. Afterwards 0.3.0 is refused |
| the same, back to 0.3.0, and up again | 7,167 saves, 1,025 calls, 12 snapshots | the same. While the servers were 0.3.0, snapshots hid set-id bits, as that release does |
| two mixed grids, 400 s each. Nodes came back as either release after 52 restarts or kills, 15 deaths of a site and 10 wiped disks; 16 switchovers | 20,803 saves, 2,200 calls, 37 snapshots | all agree. The slowest save took 6.9 s |
| gateways under load, in the lab | 336 puts | an S3 upload whose four parts spanned the upgrade was whole. Keys and ETags lasted |
| disks of 0.1.0, and of 0.2.0, after a kill of every node; then each one's backup, restored | 1,229 and 1,207 saves, 700 calls each | all agree, and the old trash restores |
| 0.2.0 to 0.3.0, not finished, then on to 0.4.0 by the changelog's full stop | 423 saves | all agree |

The new `cp -a`, `sync`, `sum` and `unmount` work on 0.3.0's mount. 0.3.0's commands get 403 from a new one, and its `unmount` works. After `finish-upgrade --force`, an old mount gives `EIO` for cached files and for the `close` of unsaved bytes.

## Restores

Each of these was run once. Every file that was compared came back as it was at the backup. Files that the load went on changing were not compared, and `fsck` listed some as lost.

- A backup by 0.3.0, and one from a mixed grid, after the upgrade, a drain and a wiped store.
- After a change of the seal key, three replaced machines and a removed store.
- After every store had been replaced: four variants, with fewer stores, with two down until after the release, and with the old `cluster.toml` on the voters. Removed stores come back as down.
- With the gateways left running. They served the restored tree, and refused the revoked credential and keys.

A restore with `--lose`, of a backup from an outage, gave X4233.

## Incremental backups

The runbook's own lines made and unpacked 327 backups. Between 231 of them came restores, rollbacks, other snapshots and projects that were made and dissolved.
Contents always agreed. Directories' times did not (X4230), and GNU `tar` does not keep a FIFO's hard links. Fifteen cases by hand gave X4231.

## Installing

| check | result |
|---|---|
| the README's `go run ./cmd/twinfs up`, in a fresh clone | after `lab kill northgate`, the other site gave the file in 1.7 s |
| the README's `go test ./...`, in another | 112 packages pass, and one fails (X4234), in 1,588 s beside the runs above |
| 64 MiB and 200 small files, compared at Southmere after Northgate's death, outside the checkout | right with the program from the .deb, and with `go install`'s. The .deb was unpacked, and not installed |

## Not tried

- systemd, the .rpm, and relays in an upgrade.
- Whether X4233's cause can be reached with no restore, as by a store that was given up and returns while the other site is down.
- Why 17 of 20 `snapshot restore`s failed on the mixed grids. The script often named a snapshot that did not exist, and the changelog allows refusals there.
