# 114. Attacking the gateways

*2027-01-05.*

**Problem.** S3, the file browser, links and third-party copy all face strangers, and had been tried only by their authors. They were read afresh, and sent hostile requests on a running grid.

| found | how we knew | now |
|---|---|---|
| A key's maker chooses its id, and a certificate was admitted while any key had that id. A thief with an account could undo a revocation by making a key with the same id. | a test of the rules | The owner and the time of making must match too. Keeping every revoked id would need a table with no bound. |
| Any writer could set [a link's mark](111-share-links.md), and so revive a withdrawn link, on a directory into which they had moved its maker's private files. | a test of the rules for the mark; the rest was reasoned | Only gateways and root see or set marks. Sealing a mark to its inode would have ended a link at each `PUT`. |
| versitygw gathers a trailer of any length in memory. | 600 MB of one took a gateway from 72 MB to 2.1 GB | One read of the contents may take only so much of the body. A limit on the whole body would have had to grow with the object. |
| `DELETE /bucket?metadataTable`, or with any unknown parameter, deleted an empty bucket. An empty or garbled condition was dropped, and the change made. `Content-Range` or an empty copy source replaced the whole object. | on the grid | refused; and at the HTTPS gateway an empty `If-Match` matches nothing |
| Whoever had a presigned link could use up all of its maker's requests. | 300 stalled uploads gave the maker 503 | Such requests have their own limit. |
| A scoped key's multipart upload could be neither finished nor aborted once its directory had gone, as S3's do with their last key. | a test of the rules | It keeps its path. A key that could never read the parts back is refused at the start. |
| A file's maker could forge its S3 record, so that a malformed header hid `Twinfs-Stale` from a client, or a request panicked. | on the grid | What is not a header's name or an algorithm is left out. |
| `DeleteObjects` at a site that is cut off could fail a condition on a stale ETag. | reading | 503, as for any other change |

**What held.** Paths with `..`, in keys and copy sources. Every kind of read straight after a revocation, with warm caches. One generation throughout a download while a mount wrote to the file, at both gateways, and digests after a write and a
truncation. 12,000 reads that raced with 3,000 overwrites each had their own ETag and metadata. An upload whose parts were sent as one site was killed came back whole after the other was. A join is held to the quota of where it ends up, and
leaves no versions. Reading found nothing in the login, the page, or third-party copy.

**Left.** The last pass still found something, the forged record, so more may remain.

- Only its maker can see or abort an unfinished upload. One who has left a project can keep its quota used by adding a part each week, until an administrator makes a key for them and aborts it.
- Only a quota on files bounds how many unfinished uploads a user has, and the search for idle ones reads them all.
- Three clients that each put and deleted a key in one otherwise empty directory had 14% of their puts refused with `SlowDown`, as the directory went under them. Clients try again, but send the whole object again.
- A `PUT` through S3 keeps its MD5 as the ETag and not as a digest, so the first `Want-Digest` reads the file.

## Later: a second reading

Another reader went through the gateways, credentials, tokens and tree copy, looking at where features meet. Each of these failed a test first.

| found | now |
|---|---|
| A `COPY` or `MOVE` of a symbolic link onto its target, or a directory above that, deleted the target to make way. | The overlap is judged by where the link leads. |
| A key from a centre was only suspended while its user was off the map, so putting a wrong number right left its holder in. | Such keys are deleted when the number changes. Recording the number in the key would not have covered those that exist. |
| A revoked certificate was forgotten a year after it expired, and its keys worked again. | Revoked ones stay listed. |
| A listing took a revocation for a directory that it may not read, and gave 2 keys of 40 as the whole. | Only a mode, an ACL or a scope leaves anything out. |
| A listing kept a whole path at each level, with no limit on depth. | It fails beyond 4,096 bytes. Leaving such directories out would have a sync delete their copies. |
| An implied directory went with its last key even after a `chmod`, or once it was a project, and came back open and with no trash. | It goes only if it has just what a new one would get. Having the servers drop its mark would have taught them about S3. |
