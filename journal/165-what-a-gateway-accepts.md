# 165. A gateway does what it accepts, or refuses

*2027-01-08.* Both gateways rest on libraries that pass over what they do not know. Three reports ([X1643](bugs/X1643-s3-accepted-what-it-did-not-do.md), [X1644](bugs/X1644-webdav-accepted-what-it-did-not-do.md))
led to a reading of every header, parameter and property. The options here were reasoned, not measured.

**S3 headers.** The list of refused headers had grown by one for each report, and Amazon adds more each year. It is now a table of which changes heed which header, and any other `x-amz-` header gets 501.
A client that invents a harmless one is refused, visibly. HTTP's headers have no such prefix, and proxies add their own, so WebDAV's table can only name those that it knows.

**Directories.** Only those that S3 had made went with their last key. Pruning every empty one would remove a home or a closed directory, and the next key would make it again, open. So one from elsewhere goes only if this very request
emptied it, it has its parent's owner and group, its parent's mode or the usual one, and no attribute. A key that was not there prunes none of them, since an empty one is an object.

**Locks.** The library offers a lock in every listing. A dead property of the same name would hide that, but is then listed twice. Real locks would have to hold across gateways and mounts. The offer is cut from the answer.

**The caveats that were reread**

| caveat | end |
|---|---|
| An S3 `PUT` gives mode 0644 | Fixed at the bucket, which is now made with mode 0700, unless the neutral ACL is sent, which X112 promised would share it. That is where Amazon keeps rights too. Mode 0600 for each object would have shut colleagues out of whatever is put in a group's directory |
| A WebDAV `PUT` gives mode 0644 | No fault: `cp` does the same on a local disk, and the directory decides who gets that far |
| `If-Unmodified-Since` misses a save in the same second | Refused on a change. On a read the request says only a second, and cannot be told from one that means any version of that second |
| After a `PUT`, an open writer's `fsync` goes to a nameless file | No fault: a `PUT` is a rename, and a local disk does the same. The name has what the later of the two changes to it put there |
| A planted link is followed | Refused in a sticky directory that all may write, as by `fs.protected_symlinks`. Elsewhere a local disk follows it too |
| A listing leaves out what its caller may not read, links that lead nowhere, and special files | They are not objects that the caller could get. Overturned for the first: [X1700](bugs/X1700-listings-left-out-what-could-not-be-read.md) |

**Still passed over:** a `PUT`'s `Content-Type` over WebDAV, since every file is served as an attachment; `X-OC-Mtime` on a `COPY`, where the answer's lack of `accepted` is that protocol's refusal;
unknown parameters in a WebDAV address, which transfer services add; and `x-amz-acl: private` on a folder, which at Amazon covers only the empty marker (since done: [X1701](bugs/X1701-private-was-ignored-on-a-folder.md)).

**Attacked afterwards.** A WebDAV `PUT` over a file of mode 0600 kept that mode, and under a default ACL it got the mode that `cp` did. An S3 object of mode 0644 in a new bucket is refused to others by the tests.
After a `PUT`, an open writer's file had no links and kept its own bytes, as after `mv`. So those three proofs stood. In 150 races of a folder's `PUT` with the deletion of its last key, no folder was lost.
The refused headers stopped nothing in botocore 1.43, two releases of `aws` or rclone 1.60, but for a copy that names its source's expected owner.
