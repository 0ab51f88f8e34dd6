# 185. Fine points that left the manual

*2027-01-08.*

**Problem.** The users' pages had grown to 17,000 words, mostly by a sentence for each bug that was fixed. What could lose a user's data stood among rules that only an implementer needs.

**Options.** Saying the same in fewer words had been tried, and gave sentences that a stranger could not follow. Deleting the rules would lose limits that still hold, and that tests rely on.
So the manual now says fewer things, and keeps whatever can lose data or surprise a user. The passages that lost detail are below, as they stood on this date. Where the manual differs, it is the newer.

## The limits of the promises

- Bytes written to a file that is still open are safe only at `close` or `fsync`. Creating it, truncating it and changing its attributes are safe when they return. The exception is a creation without `O_EXCL` in a directory that the mount [holds](083-directory-leases.md), which is safe at `close` or `fsync` too. If the mount is cut off or frozen for over a second just then, others may take the name, and the `close` fails. The same goes for [the mode and times](103-attributes-wait-for-close.md) that a process gives to a file which it has just made there, and has yet to close: if others change the file meanwhile, the `close` fails.
- A file is lost if the disks of both its copies are lost before repair has replaced either. An upload ends, and a small file leaves the journal, only when [both stores have just answered](118-inline-bytes-wait-for-answers.md). A disk that fails after its answer, and is not missed before the record is committed, is like one that fails a moment later: the file has one copy until repair has run.
- On a mount with `--write-behind`, creating, renaming, removing and changing attributes may return [before they are safe](105-write-behind.md). A `close` or an `fsync`, of any file, or an `fsync` of a directory, makes all of that user's earlier changes safe. If the mount dies, or is cut off or frozen for over a second, each user can lose their last changes, never an earlier one alone. If it lives, their next `close`, their next change and their next `fsync` each fail with `EIO`, until that `fsync` has. So does an `fsync` of any file that they had open, or its `close` if it was for writing. The mount's log and, for an hour, `twinfs status` name the paths. After such an `EIO` with no primary in reach, the changes are still made later, unless another client has used those directories first. A mount that is only slow is waited for, however long it takes, and whoever needs its directories gets `EBUSY` after a minute. It loses changes only if an administrator [evicts](../docs/runbook.md) it, or removes or revokes their user. Quotas' counts, and a list of the trash of a directory above, may lag by those changes, unless the command is given a path on that mount. Each of several users or mounts that write behind at once can pass a limit by 1,024 files. Beyond 65,536 in all, their changes are lost as above, unless a quota has been changed since they were answered.
- [Unmounting](121-unmounting.md) such a mount makes all its changes safe, or exits non-zero. That holds for `twinfs unmount`, for SIGTERM to the mount or to `twinfs up`, and, where the package has installed `umount.fuse.twinfs`, for `umount` and so `systemctl stop`. The kernel does not let the rest wait: `fusermount3 -u`, `umount -i`, a program's own `umount(2)`, and the end of a container. After those it is the mount's process that ends only once all is safe, within 10 s, or fails; do not kill it meanwhile. Root cannot have an ordinary user's mount wait either: `umount` then exits non-zero or, with `--allow-other` and an absolute path, may not ask. `umount -N` is refused; use `nsenter`.
- An `fsync`, or the `close` of a descriptor that can write, vouches for the whole file, whoever wrote it. With nothing left to save it [still waits](079-a-close-after-an-earlier-save.md) for a copy that is missing. With no primary in reach it fails with `EIO`, unless a server shows that the sites are parted and that the file had reached both. The `close` of a descriptor that only reads vouches for nothing.
- After `EIO` the outcome is unknown. The change happened once or not at all, and never in part. It cannot [arrive late](062-request-deadlines.md), and undo a change that begins after the error. A caller that stops waiting, through a context or a fatal signal, is kept for up to 4.5 s, until its change can no longer begin. The exception is a closed HTTP request. Its change is withdrawn at once, but what is already on its way through a cut can begin for 4 s more. So it is if the client itself is killed or closed, or gives up after 10 minutes without an answer. So a killed `mv` may still move another program's working directory, after that program has saved `../../f`. The file stays at its absolute path.
- A change that was on its way when the fault struck gets `EIO`, not `EROFS`. So does a small save made in the next moment, since it goes straight to the primary, without waiting for the stores. If it is sent again to a new primary, after so long that its client's reads were flagged, a refusal is reported as `EIO` too, since [readers may have seen the first attempt](bugs/X535-a-refused-change-was-seen.md).
- A failover or a switchover needs ten to twenty writes to the voters' disks, one after another. If all those disks take over 100 ms for each `fsync`, it [can outlast](088-elections-on-slow-disks.md) the 7 s for which clients wait while most servers are in reach, and they get `EROFS` until it ends.
- A client that is cut off for 30 s loses its locks; they are safe for 26. Saves to a locked file then fail. If it was an exclusive lock on the whole file, as in `flock LOCK job`, so do all changes on that mount by the holder, by whoever has that file open, and by their descendants, and all stores through mappings by the holder's user, until it lets go. Where the mount may not see a program's descriptors, it counts as under every user's locks on that mount: one that is lost stops its changes, and fails the files that it wrote while that was held. Files that have no name can still be written. After 10 minutes it loses its open files too: those that were deleted, and large writes that it had not saved.
- A file that is deleted or replaced stays readable for whoever has it open. But a client that is cut off may be unable to say that it has opened one. Its reads of that deleted file then fail, and never give other bytes, if it had nothing else open, or a site is short of room, or the file's owner has deleted 512 MiB more than their quota.
- With fewer than two machines for a change, the grid is read-only. Stores, or metadata servers, share a machine if their addresses have the same host, and one refuses to start beside another under a second name. Virtual machines, and containers with networks of their own, count as machines. At 127.0.0.1, as in the lab, each counts as its own.
- Each single-site change also waits for a round trip to the witness and a write to its disk, [which shows if the site's disks go back in time](bugs/X123-witness-misses-the-last-second.md). If the witness, its disk or the sole site's path to it fails while the grid is single-site, the grid is read-only until it is back or replaced, [even if the other site returns](bugs/X70-witness-down-through-a-rejoin.md).
- If a site dies while a metadata server at the other is down, however long that has been so, or if that server restarts in the two seconds before the membership records the site's death, the grid is read-only until the first returns or an operator promotes. The restarted server [cannot know that its disk is not old](008-membership-on-raft.md).
- Likewise if a site is lost within two seconds of every machine restarting.
- Servers that have restarted together cannot vouch for one another's disks. Nor can the witness. After any two voters have, a two-site grid's writes [wait for all five](bugs/X681-dropped-unawares-with-old-disks-at-both-sites.md). A single-site grid's wait for the witness and both of that site's servers, or else for all five; if the witness ran on, any three servers will do. One that is lost can start on an empty disk. After three have, or a sole site's server and the witness, writes also wait for over half of the stores at each site in sync. Only one of those may be empty, and only if all answer.
- The status shows what the servers have noticed. Before you take a site away, wait for `two-site`, every node `up`, and no `single_site_files`. While the copies lost with a disk are being counted, that figure is too low, but never 0.
- A small file saved just before a site is dropped is marked and counted single-site even if it did reach both. Its contents stay with the metadata servers until that site is back.
- When a store restarts, marks leave out its recent copies until the primary has seen that they are still there. That takes a moment.
- A file whose record is at one site [is marked so](048-single-site-marks.md), wherever its contents are. It is not counted if those are on both sites' stores, as happens to the saves in flight when a site is dropped.
- What a site loses while it is away is known only when it returns. The copies that a history which [was given up](../docs/recovery.md) had deleted are known once that site's stores have been listed.
- A flagged answer has every change that was confirmed while the server that gives it was in sync, unless its disk was put back from a backup. Clients ask the server with the newest journal. With no primary in reach, a server that has less fetches what its neighbour has after 3 s. If the better one fails before that, reads [wait 4 s for it](009-stale-reads.md) before they take the neighbour's older answers. An empty or half-restored disk never answers.
- A site that is cut off again while it catches up knows of generations that it lacks. It shows each file as it was when it last had that file's contents, [from a checkpoint](067-checkpoints-for-stale-reads.md), also if another file took the name while it was away. A file that is new since then is listed, and gives `EIO`. So does one that took another's place, if that, the other's removal or a change of its own attributes came after the site was back in sync. So too if the other was moved aside, and the site has later contents of it. An older generation is shown with the file's newest owner and mode. A server or store that runs short of disk gives up the older generations first. A server keeps 16 checkpoints: if its site is away more often than that in one catch-up, or one cannot be made or read, a file whose contents are owed and that changed in the gap gives `EIO`.
- It may also show a save whose writer got `EIO`, and which [is later cut](009-stale-reads.md). Or a change that was on its way as the site was cut off, and that the other site then refused. A flagged answer does not show that a change was made.
- An errno cannot carry the flag. At such a site `ENOENT` and `EEXIST` may be old, even from `rename` or `mkdir`; read the attribute of the directory. A file that the site never had gives `EIO` if it is already open.
- Nor can `stat`. Read the attribute of that file or its directory [in the same thread's next call, within a second](120-the-last-try-and-the-flag.md), and it covers the `stat` or the errno even if the cut has healed meanwhile. Later, or from another process, it tells only of the present. An open file's flag lasts until its close.
- No change rests on a flagged look-up: the path is [followed again](063-changes-after-stale-look-ups.md) first. But a working directory or a descriptor that was got while flagged stays with the directory that it found, even if that had been moved. The thread that got it then meets `ESTALE`, from a `stat` of a name in it too. Other threads and processes work in it as if they had entered before the move. Callers whose processes the mount cannot see count as one thread, so one's look-up can clear the doubt on another's. And if their flagged look-ups lead both names of a `rename` to one file, the kernel returns 0 without asking the mount. Everyone else's renames and links take no flagged answer at all.
- Reads wait up to 4 s for a failover before they settle for a flagged answer, and longer while a current server keeps the client in its queue of new connections. If no server answers, but one still accepts connections, they wait 30 s from that one's last sign of life before they give `EIO`.
- **Some credentials still go by the time of day** ([which](../docs/security.md)). A server refuses a certificate if its clock is over a day before the certificate's issue, or after its end. After all servers restart, one that is behind can accept an old certificate for longer.
- The trash goes by the [steady clock](061-expiry-by-steady-clocks.md#the-trash) too, which a primary sets from its time of day if it has heard no other since it started. Files expire early only if that and every metadata server in reach are ahead, or if that and the primary were behind when they were deleted.
- Leases count the time that a Linux machine is suspended (reasoned, not tried). They cannot count a pause that a hypervisor hides from its guest's clocks. A server that wakes from one can give old answers, unflagged, for the rest of its lease, and a client can use its cache for the rest of its own, which is a second. Such a server confirms no change that the others lack. Stop a metadata server before you pause its virtual machine.

## Commands

- A site that is cut off from the other still lets you read, but may lack the newest saves. It then flags its answers as *stale*: `user.twinfs.stale` is `1`, commands print a warning, Go has `Info.Stale`, and the gateway sends `Twinfs-Stale: 1`. The gateways [refuse a stale listing](../docs/gateway.md) unless you ask for one. `mv` or `rsync --remove-source-files` out of a mount does not see the flag. So a process that has had stale answers gets `EIO` if it then removes a file that they may have hidden, and that it has not opened since. Run it again. One that has ever asked for `user.twinfs.stale` is left to decide for itself. If an old file would spoil your job, use `--stale refuse` on the mount or command, and such reads fail instead.
- The other commands here, and `find` and `du`, take paths from the grid's root. They refuse one that is empty, that would be another file on a mount, or that has no leading slash and could be a local one. `cp` and `sync` refuse a source and a destination of which one is inside the other, even by way of a mount.
- A default ACL at the destination applies to the copies of `cp` and `cp -r`, and leaves no trace on those of `cp -a` and `sync`.
- **What cannot be kept.** `cp -a` and `sync` leave out a file, or a whole directory, that would lose something, and fail with a line that says what; `-v` or `--dry-run` lists each. `--no-preserve=owner,group,acl,xattr,links,holes`, or some of those, accepts the loss. The mode is then narrowed so that nobody gains a right: without its group, 0640 becomes 0600. To share files with the destination's group, use plain `cp`.
- **Numbers** of users and groups are translated by a centre's map: [see importing](../docs/accounts.md). With a user's credential only your own are, so give `--no-preserve=group,acl`, or `--numeric-ids` if this machine uses the grid's numbers. SELinux labels and Lustre's striping are never copied. NFSv4 ACLs count as a loss, and the mode is not narrowed for them.
- **Skipping.** `sync` and `cp --skip-unchanged` leave a file that has its source's size and time; `sync --checksum` compares the bytes. Otherwise `cp` skips files only in a directory that it made from the same source and did not finish. That has the attribute `user.twinfs-unfinished`, or locally a file named `.twinfs-unfinished-...`.
- **`--exclude PATTERN`** neither copies nor deletes what matches. As in rsync, `*.tmp` matches at any depth, `/logs` only at the top, and `build/` only directories. What could be misread is refused: `[[:digit:]]`, braces, `./build`, and a `**` that is not between slashes.
- A command that is killed while renewing a login ends it, if the issuer's refresh tokens work only once.
- rclone takes a credential as `--ca-cert GATEWAY.crt --client-cert NAME.pem --client-key NAME.pem`.

## The HTTPS gateway

- `PUT`: Succeeds only when the file is safe. Until then, and if it breaks off, readers see the old file. The path is followed when the last byte has come, and the upload is refused if a symbolic link has meanwhile made it lead to another path. It puts a new file under the name, with the owner, permissions and attributes of the one that it replaces, so you must be allowed to write and remove that one, and to read it unless it is yours. Otherwise it gets what a default ACL gives, or mode 0644, as `cp` would. Whoever has the old file open keeps that one, as after a rename.
- `MKCOL`, `DELETE`, `COPY`, `MOVE`: What a `DELETE` takes [can be restored](../docs/quotas.md). A file is replaced in one step. So is a tree: a copy is built beside its destination, as `.twinfs-*.partial`, and what it or a `MOVE` replaces is renamed to `.twinfs-*.replaced` and only then deleted, so both must fit a quota at once. A refused request leaves the destination as it was. What cannot be deleted, or a gateway that dies leaves, stays under those names. A directory that only looks empty, as all that it has is left out of listings, is not deleted (409). Deleting a tree is many steps, between which others see what is left. It may stop part way, and does so if the tree or a directory above it is moved. `COPY` is a plain `twinfs cp -r`, down to 64 levels, but is refused if a directory gains or loses a name, or is itself changed, while that directory is being copied. A destination that overlaps its source is refused, even through a symbolic link, and so is a `MOVE` between two names of one file.
- `PROPFIND`: Depth 0 or 1. Symbolic links show as what they lead to. So that a program that mirrors a tree does not take one for a spare copy, nothing is deleted, moved away or replaced through a link to a directory (403, with the real path). Nor may rclone delete a file that it has been shown through a link, on the same connection and within ten minutes, unless it has deleted that link or tried to delete the file through it (403). Those that you may not follow show as files that cannot be read. Those that lead nowhere are left out, as are special files. There are no locks, and no properties to set.
- `ETag`: `"INODE-GENERATION"`, since a file that is deleted and made again counts from 1. `-ERA` follows if the generation is from before [a forced promotion or a restore](../docs/recovery.md). A flagged answer's ends in `-stale`, and matches no current one
- `If-Unmodified-Since`: On a read, 412 if the file's time is later, in whole seconds. On a change, 501: use `If-Match`
- `Want-Digest`, `Want-Repr-Digest`: adler32, crc32c, md5, sha, sha-256 or sha-512. A digest is [kept with its generation](102-who-may-record-a-digest.md), so only the first to ask makes a gateway read the file. A `PUT` keeps adler32, and any that it names. A gateway takes one user's holes at 64 MiB/s, and gives no digest for a file with more than 4 GiB of them
- A change whose client has hung up, or closed its half of the connection, is not sent on. A read that fails part way breaks the connection. So does a transfer that outlasts its token; resume a download with `Range` and `If-Range`.
- One user may have 64 requests, 16 tokens and 250,000 entries of listings in use at once. Four of the requests may be copying or deleting trees, and others wait. A client that stalls for a minute is cut off. Each token or certificate in use can take about 250 MiB of memory, and 4 GiB of `TMPDIR` for uploads; `--max-clients` (128) bounds how many there are.
- The second is a *third-party copy*, as WLCG has it: a `COPY` with another server's address in `Source` (a pull) or `Destination` (a push). The gateway moves the file, and meanwhile answers 202 with a performance marker every five seconds. The last line starts with `success:` or `failure:`. A directory cannot be pulled. The operator says which servers it may reach, and the gateway follows the file with no restart ([why so](104-third-party-copy.md)):
- `TransferHeaderNAME`: sent to the other server as `NAME`, as with `TransferHeaderAuthorization`. The gateway shows it nothing else, and takes no delegated certificate
- `Overwrite: F`, `If-Match`, `Digest`: as for a `PUT`. On a push, `Overwrite: F` becomes `If-None-Match: *`
- `RequireChecksumVerification`: `true` fails unless the other server gives a digest that matches. With no header, a pull checks one if it comes; `false` does not ask
- A pull is saved as a `PUT` is: whole, safe and within your quota, or not at all. A push sends one generation, and refuses one that may be stale. Only HTTPS is used, in one stream. A transfer ends if its client goes away, or if nothing moves for ten minutes.
- The metadata servers' copy is the one that counts, and they follow the file with no restart. They must be able to reach the issuer; once they have its keys, they go on without it. Give the gateways the same issuers, and a way to reach them. A token that a gateway cannot check by itself still works, but its first request waits in one queue with all forged ones. Give users `cluster.toml` and `credentials/guest.pem`.
- A token with no such scope is refused, unless the issuer has `unscoped = true`, as suits a plain OpenID provider. If its access tokens are opaque, `twinfs login` uses the ID token, so add the `client_id` to `audiences`. WLCG's "any" audience is accepted only if you list it. Groups come from the grid's table, not from `wlcg.groups`. A token with scopes reaches nothing more than 128 directories deep.
- For copies within the grid, list the gateway itself in `copy_hosts`. The gateway follows that list with no restart. A link that has ended gets 410.

## S3

- These work with a credential, with a login, or with neither on a centre's mount. An administrator can add `--user NAME`. A user may have 32 keys. A key's buckets are the directories in its root, which is `/` unless you say otherwise. Give it your home, and you can make buckets. The root confines nothing: a key has all the rights of the credential or token that made it.
- Requests must be signed with Signature Version 4 for the region `twinfs` or `us-east-1`, name the bucket in the path, and use TLS 1.3. Prefer `twinfs`: for the other, boto3 presigns with Version 2 unless told `signature_version="s3v4"`. Nothing is served to the anonymous. To share an object, presign a link; it works for up to a week, and ends with its key. It follows no symbolic link, but gives whatever file has that name, so whoever may rename files there can choose among them.
- `If-Match`, `If-None-Match: *`: On a put, a copy or the end of a multipart upload, checked by the primary in the change itself; `If-Match` on a delete too, which gets 404 if there is no object. Of two writers with the same ETag, one gets 412. A change is refused if it has a condition or an `x-amz-` header that it would not heed.
- multipart uploads: Each part is safe when it is answered. Parts may go through different gateways, and are joined without being copied. Only whoever began an upload can see or finish it, and a key that a token made needs both `storage.read` and `storage.modify` for one. Its parts count against quotas, as deleted files do, until it is finished or aborted, or has had no part for a week.
- `CopyObject`, `UploadPartCopy`: The gateway reads the bytes and writes them again. A copy onto itself never undoes a save: it begins again or, if it is in parts, ends with 412. It keeps the file and its ETag, and sets its tags and then its metadata; a failure between the steps is an unknown outcome. So does one in parts, if they are the whole object in order. With `x-amz-acl: private` on another user's file it gets 403, unless you are the superuser. One that is onto itself by another key, through a symbolic link, is refused.
- listings: Both versions, in S3's order, in pages of up to 1,000. A directory that you may not read fails the page that it is on with `AccessDenied`, unless the delimiter makes it a prefix. One whose path has over 4,096 bytes fails the listing with `KeyTooLongError`. So does a name that XML cannot carry, with `InvalidArgument`, unless you ask for `encoding-type=url`; a directory with such a name is not listed as a bucket.
- A symbolic link to a file is that file, but a PUT to it is refused. One that you may not follow is listed, and cannot be read. One to a directory is followed but not listed, and nothing is replaced or deleted through it (403).
- Rights are the file system's modes and ACLs. A new bucket has mode 0700, unless a default ACL applies; `chmod` it on a mount to share its objects. `x-amz-acl: private`, which some clients send by default, makes an object a file of your own with mode 0600. So is a copy of any file that only its owner may use. A folder gets mode 0700, or 403 if it is another user's, or is a shared directory that S3 did not make. `bucket-owner-full-control` asks for the usual modes, so it gives a new bucket 0755. Any other ACL or grant gets 501.
- In a presigned change, `x-amz-` settings such as metadata must be signed headers. As parameters they get 501.
- A finished multipart upload has no parts any more: `partNumber=1` gets all of it.
- One user may have 128 requests at work and as many waiting, as many again through presigned links, and 16 keys in use. A request waits a minute at most, and a change whose client has hung up is not sent on. A client that stalls for a minute is cut off. Each key in use can take about 300 MiB of memory, and 4 GiB of `TMPDIR` for uploads; `--max-clients` (128) bounds how many there are.

## Ceph's S3 tests

[Ceph's s3-tests](https://github.com/ceph/s3-tests) were run by hand, before [the fixes since release 0.1.0](../CHANGELOG.md): `test_s3.py` and `test_headers.py` at 8f0ae7b, with boto3 1.43. Its users shared one root, so
its clean-up was changed to pass over each other's buckets. **244 passed, 549 failed, and 90 were skipped** as needing Ceph's own settings. The failures:

| tests | why |
|--:|---|
| 134 | server-side encryption |
| 65 | S3's ACLs, and anonymous requests |
| 53 | bucket policies, ownership controls and blocks on public access |
| 50 | version ids and delete markers |
| 40 | uploads through forms |
| 38, 38, 35, 14 | object locks; bucket logging; lifecycles; CORS |
| 21 | Signature Version 2 |
| 14 | They failed in the test or its libraries: boto3 puts back a header that the test removed, or will not sign a link that has expired, and one test does not trust the certificate. |
| 12 | They ask for a part of a finished multipart upload. |
| 9 | Bad input is refused, with another status or code than Ceph's. |
| 6 | Ceph's extensions, such as usage headers and unordered listings; and torrents |
| 5 | They need both `a` and `a/b` as objects, or bytes under a key that ends in a slash. |
| 5 | Buckets are directories: all are listed whoever owns them, making one that exists gives `BucketAlreadyOwnedByYou`, and they have no tags or location. |
| 4 | `If-None-Match` with an ETag on a PUT, which Amazon does not take either |
| 6 | Tags come back in any order, and a `HEAD` does not count them. Metadata that is not ASCII is not re-encoded. An empty continuation token is not echoed. `DeleteObjects` takes no condition on the time. A part's number cannot be listed twice. |

## Quotas and the trash

- A file counts against its owner, its group and its project: as one file, whatever its type or number of names, and as its size less holes, once for both sites. Counts change in the transaction that changes the file, so a failover cannot disturb them. `twinfs fsck` recounts them.
- Deleting a file makes room in its quotas at once, unless it goes to a project's trash. If it is still open somewhere, it counts again from its next growth, or within half a grace period (15 s), until a few seconds after it is closed.
- A change that would pass a limit fails with `EDQUOT` (507 at the gateway), whoever makes it, root included. That is `open` or `mkdir` for files, and `close` or `fsync` for bytes: the whole save is refused, and the file stays as it was. A long write is stopped within 256 MiB. Deleting, shrinking, and overwriting with no more than was there always work; but where [earlier versions](../docs/versions.md) are kept, an overwrite adds to usage. On a mount an overwrite is a truncation and then a save. So for a day, the mount that truncated a file while over a limit may write it back up to what it had, if the room has not been used otherwise. Appends may not.
- A longer `--grace` extends a time that is running, or has run out. Nobody is sent a warning; `twinfs quota --json` has `bytes_grace_ends` and `files_grace_ends` for a script that does.
- `twinfs quota default user` and `twinfs quota default group` set the limits of all who have none of their own, at once. Root and its group are exempt. Bytes and files are taken separately. Whoever has a hard limit of their own is not held to the default soft one. `--bytes none` exempts a user, and `--bytes default` gives them the defaults again. If a new default soft limit is below what someone has, their grace time starts at their next change. A user's own group is a group too, so set the default for groups no lower than that for users.
- A project is a directory and all below it, apart from other projects. `df` inside one shows its limit. Whoever can reach it can see its totals. With a token that has scopes, ask for one by name, as `twinfs quota DIR`; `du` then walks the tree.
- A tree stays in use while it is made a project, or dissolved (`twinfs quota dissolve`). Its files are counted in the background, and until then a new limit or trash covers only those that have been reached. A dissolved project takes the trash settings of the one around it at once.
- A file with one name can be renamed between projects. A directory, or a further name for a file, gives `EXDEV` (502 at the gateway), and `mv` then moves the files one by one. So does another user's file that would leave a trash for a shorter one, or none. A project's own directory can go anywhere. A file that already had names in two projects counts in one of them, and its versions are kept by whichever keeps them longer.
- `restore PATH [NEW-PATH]` brings back a file or a tree, with its owners, modes and attributes, and replaces nothing. Of each name it takes the file that was deleted last: narrow that with `--since`, or choose with `--inode`. For a directory that still exists, it puts back what is missing below it. So it does for one that has been made again with the same owner, and that lets in nobody new.
- It fails, and says what it left, if a directory comes back without other users' files, or if a name was last one of a file's several hard links. Such a name does not come back, and an older file that had it needs `--inode`.
- You can list and restore a file if you own it or deleted it, and could delete it now if it were in its place. Only its owner can discard it, or restore it to where less is kept. Root can do all that. A token with scopes cannot list or empty the trash, but can restore as an earlier version what it may read and modify.
- The trash counts against quotas, and `twinfs du` leaves it out. `twinfs trash empty PATH` frees quota at once, and the stores' space a grace period or two later. [Each discard is logged](../docs/monitoring.md).
- A directory that is made a project starts with the trash settings of the project around it. Later changes apply to one only. What was kept of a tree before it was made a project, or dissolved, stays for the longer of the two times. It counts in the project of its time until it is due there, and then in the new one. The past of a file or directory that was itself moved or restored from one project to the other needs room there. Otherwise it expires when it would have.
- Get them back as from a project: with `twinfs trash list` and `restore`, with `twinfs versions list FILE` and `restore`, from `.twinfs-versions` on a mount, or with "Deleted files" and "Earlier versions" on the page. A tree that was not deleted through WebDAV may come back in part: `restore` then says so, and a copy of it from `.twinfs-versions` fails at `NOT-KEPT-any-other-files`. A file that has no sound copy is not kept. A project's own trash and versions come first; if they keep such a file for less than seven days, the net has it for the rest.

## Earlier versions

- That turns [the trash](../docs/quotas.md) on too, and the two share the time. Nothing is copied. What is kept is at both sites and is repaired like any file. It is not a backup: its owner can discard it, though [that is logged](../docs/monitoring.md). A file that is moved out of the project and deleted there goes to the project's trash while it has versions. In a tree that has files already, the history begins when they have all been counted, which the command waits for.
- `NAME@TIME`: what the name had until that time, which is in UTC. A deleted directory has, of each name, the file that was deleted from it last
- A renamed file's versions are listed under the name that it had then. They are listed under its new name too, back to when another file last had that.
- They take paths on a mount or on the grid, and need no credential on a mount. There, a symbolic link leads where it does for any other program, and one that leaves the mounts is refused. They copy no bytes, so they take no longer for a terabyte than for a line.
- The Go package has `EarlierVersions`, `OpenEarlier`, `RestoreEarlier` and `Rollback`.
- What cannot be moved back, as a directory that is now in another project, keeps its name. If that was needed, it too becomes `NAME.aside-NUMBER`. If anything is left, the command says what and why, and fails. Modes, owners and extended attributes stay as they are now, except that a mode is narrowed where it would give old contents readers, or set-user-id or set-group-id bits, that they did not have.
- Whatever a file held for a thousandth of the keeping time (ten minutes of seven days; at least a second) is always kept. Quicker changes are kept too, until a file has had 20 in a burst, or 100 if they are truncations; it regains one in each such span. So all of a person's edits are kept, and a log or a database is sampled. Its names are all kept. No file has more than 4,096 versions, and from 2,048 only its owner may add to them by restoring.
- For a time whose contents were skipped, you get the last version before it, never a later one, and `rollback` says `revert older`. What a file held while no versions of it were kept, as outside the project, is left as lost. So is a directory's past in a dissolved project that kept none. Files of a database that were sampled at different moments may not agree with each other. A file that is replaced by a new one, as by a PUT or a rename, always goes to the trash.
- A token needs the scope to modify a file as well as to read it, so a link that shares a file does not share its past. No token with scopes can discard versions.
- A mount remembers for five seconds, for each user, what a name in `.twinfs-versions` leads to. Every open is judged afresh.
- Versions count against the owner, group and project that the file had, as deleted bytes, and not as files. A version counts for the bytes that were overwritten or cut off while it was the newest, up to its size. It counts no less than the dead bytes of mostly dead uploads that it keeps from being compacted. So an append costs only its own bytes, a truncation frees nothing, and at a limit **an overwrite fails with `EDQUOT`**. `twinfs versions discard PATH` frees your files' versions at once. Those of a deleted file go a minute or so after it leaves the trash. Restoring works at any limit, unless the file has changed owner, group or project since.
- A limit on files also bounds the history: 16 versions or former names for each file that it allows, and 65,536 more. Beyond that, making a file fails with `EDQUOT` until some expire, versions are discarded, or the limit is raised. Files can still be changed, removed and restored. From half of that, a file that has lost 100 names in a burst can lose only one more in each thousandth of the keeping time: a quicker rename, or removal of one of several hard links, fails with `EDQUOT`. Its quick changes count towards the 100, but a name under which one was kept can always be lost.
- `twinfs fsck` checks versions and counts their copies, `twinfs status` counts a file as single-site while any version of it is, and `twinfs backup` includes them. [Salvage](../docs/recovery.md) brings back only the newest contents of each file from a history that was given up. Times are by the primary's clock, so `@TIME` and `rollback` are only as right as that was. [The journal](113-earlier-versions.md) says how it works, and what it costs.

## Mounts

- [test/posix](../test/posix) checks this page on real mounts. [test/differential](../test/differential) compares random calls on several with a local disk, and [test/hpc](../test/hpc) runs MPI-IO, HDF5, netCDF-4, numpy and zarr across both sites.
- Root mounts directly, and admits all users. Anyone else needs `fusermount3`. Mounts are `nosuid,nodev`, and `dirsync` unless they write behind. `twinfs unmount`, `umount` or SIGTERM unmounts. `mount -o remount,ro` makes it read-only; no other option can change while it runs. If a mount is killed, its programs get `ENOTCONN`, what they had not closed or synced is lost, and the same command mounts it again. It runs `/bin/sh` to tell the kernel that a file has shrunk, and `touch` to find where an untraced append ends.
- **Success means saved.** A change that returns success is on disk at both sites ([promises](../docs/promises.md) has the limits). That includes creating, truncating, `fallocate`, `chmod`, `chown` and `utimes`, of open files too. Only written bytes wait. So may the creation of a file without `O_EXCL`, for a tenth of a second, in a directory that no other machine is using; any machine that looks sees the file all the same. There, the mode and times that a process gives to a small file that it has just made may wait likewise. Check what `close` returns.
- **Written bytes are saved** by every `close` of any copy of the descriptor, a child's included; by `fsync` and `msync`; by an `O_SYNC` or `O_DIRECT` write, but for those stored through a mapping; by an unlock; and before the same mount renames or links the file, renames a directory above where it last found it, or changes its size or attributes. The call fails if they cannot be. Giving up an exclusive lock on a whole file also saves what its user wrote under it to other files. Under any other lock, or after stores through a mapping, `fsync` or `msync` those files first. Bytes may be saved earlier, when another machine changes the file or after a `stat`. The times that a `stat` shows are those that are saved, unless a fault delays the save by 5 s.
- **Dropped bytes are not forgotten.** Once they are dropped, the writer's descriptor stays failed, and the file cannot be renamed or linked while that is open. As in Linux, `fsync` gives `EIO` once through each descriptor of that mount that was open at the time, and if none has, through the next that is opened, unless the file has been emptied since. Until their `fsync`, those that can write also fail at `close`. Giving up or weakening an exclusive lock reports what was dropped under it. A rename that would put such a file in another's place fails until an `fsync` has reported the loss. An `fsync` of a directory commits its new names, and reports one that was lost. Until then that directory cannot replace another, or be exchanged.
- **Several machines can write one file.** Writes, stores through mappings, truncations and `utimes` take effect in the order in which they were made, whoever closes last. Only two machines' overlapping stores have no order. A mount that is dead, frozen or cut off holds up the others for 1.5 s. Its bytes are still saved when it returns, unless another has saved a change to the same range; then its `close` fails with `EIO`. They leave alone an `mtime` that was set meanwhile, but do clear set-ID bits. The Go client's writes count as made at their `Sync` or `Close`. Disjoint ranges all survive, down to single bytes of a mapped page. Appended records of up to 1020 KiB are neither lost nor torn, and land in the order of their saves. But if the mount cannot trace a program, a fault inside a `writev` of over 256 parts can split it, once a part has been saved. A read that reaches its own mount's unsaved ones saves them first, and gives `EIO` if it cannot. `O_EXCL` has one winner.
- **Programs that lock can read at a site that is cut off.** A descriptor that only reads is given a shared lock there, and is flagged. That lock keeps no writer out. If the file changes after the cut has healed, reads under it give `EIO`. So do those of other descriptors that were open before the cut, if its own was.
- **Only death interrupts a change.** Other signals wait, so there is no `EINTR` for something that may have happened. A call that changes nothing also gives way to a handled SIGINT or SIGTERM, and the wait for a lock to any signal.
- A file's inode number is the same on every mount, and is never reused. Two files share its low 32 bits, or its value as a double, no more often than by chance. `--ino32` shows only those bits, for programs that get `EOVERFLOW`. Logs and ETags use another number.
- A listing has every entry that stays in the directory exactly once, in order of name, in bounded memory.
- `user.twinfs.generation`, `user.twinfs.sites` and `user.twinfs.stale` can be read on any file, by path or descriptor. They are not listed and cannot be set. By descriptor the generation is the one being read (from Linux 5.11); by path, the newest. By path, `user.twinfs.stale` also covers the same thread's last call, if that was within a second, and about that file or one in that directory.
- Ranks that write in order, or at a steady stride, seldom wait for one another. A write that follows no pattern in a file that others are writing waits for one commit, and one over another machine's unsaved bytes also waits for their save.
- `numpy.memmap` and other shared mappings need `flush()` (`msync`) or a `close` after the last store. The first page that a machine touches waits for one commit. Machines that only map a file are not in each other's way, but a `write` has the others save and drop its pages.
- If an untraced program looks at a FIFO or a socket, and next uses a name that another machine has just given it, an `inotify` watch hears nothing, and `AT_STATX_DONT_SYNC` shows another kind of file. Other calls work, or fail with `ESTALE` or `ELOOP`.: Repeat the call.
- Reading does not update `atime`, and a write's `mtime` is that of the next `stat` or save.: It would make each read and write a change at both sites.
- `fallocate` sets no space aside; the range stays a hole.: Every write goes to new space.
- If another machine has shortened a file, and `fallocate` keeps a read of it waiting for a second, further ones give `EINTR` until the read is done. Beside `FALLOC_FL_ZERO_RANGE` or a truncation, that read can give `EIO`.: The kernel takes no smaller size during those calls.
- `O_TMPFILE` and `security.capability` give `EOPNOTSUPP`.: Every inode starts with a name; mounts grant no privileges.
- Renaming a directory, or linking a file, between [projects](../docs/quotas.md) gives `EXDEV`. `EDQUOT` for bytes usually comes from `close` or `fsync`.: A tree cannot be recounted in one step; bytes count when they are saved.
- `open_by_handle_at` gives `ESTALE` once the kernel has forgotten the file, so a mount is not for exporting by NFS.: An inode's number alone gives no access to it.
- Times lie between the years 1677 and 2262.: They are 64-bit nanoseconds.
- Waiting for a lock is not first come, first served, and `EDEADLK` is never reported.: Waiters ask again; servers keep no queue.
- Beyond 8,191 entries, `seekdir` to an old position in a directory that has since changed may be off by the entries changed nearby.: Only some positions are remembered.
- Reads and writes bypass the kernel's page cache, so each is a trip to the mount, which has a cache of its own: give them large buffers. Mappings, `sendfile` and `splice` use the kernel's pages. So does `O_RDONLY` in an untraced program, and everything but `O_APPEND` before Linux 6.6. There, reading through `O_RDWR` counts as mapping the file. A `read` into a shared mapping of a file on the same mount waits for a save.
- Earlier builds passed pjdfstest, IOR and fsx, and all but 19 of the quick xfstests that apply. [The journal](158-outside-suites.md) has each run, and why those fail.
