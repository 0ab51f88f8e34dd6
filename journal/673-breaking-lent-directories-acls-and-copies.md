# 673. Breaking lent directories, short ACLs and copies through a mount

A second tester read six steps, and pressed them on a grid of real processes: two stores a site, a round trip of 1 ms, four busy cores.
No loss and no way in was found. One wrong answer was: [X4910](bugs/X4910-a-thawed-file-gives-sigbus.md), which is fixed.

## What held

| step | tried | result |
|---|---|---|
| an ACL comes with a file's attributes | the same calls on tmpfs and on two mounts, one pair with write-behind: default ACLs, `fchmod` and `setfacl` of new and open files, lists of 16 and 17 entries, another user's `access` | 5,918 calls, no difference |
| | a cut, while the other site replaces the file | the old ACL with the old bytes, flagged; the new ones after the heal |
| `--kernel-cache` | likewise against tmpfs, in hot directories: moves, exchanges, removals, modes, owners and ACLs, by this mount, another and one that writes behind; three users; `.` and `..` | 53,623 calls and 1,717 changes, no difference; the slowest call took 0.30 s |
| | a centre's credential, against a mount with only `--default-permissions`; two users, root and a stranger | 1,084 calls after 271 changes, half refused, no difference |
| | the mount and two borrowers are stopped while a directory is replaced | 17 rounds, no old name |
| | a directory's mtime after 581 creates, while three others `stat` it | never old |
| | nine processes on paths that always exist, under exchanges from two mounts | no error |
| | `twinfs mv`, `chmod` and `rm -r` through the same mount; a cut and a heal | as without the option |
| `twinfs cp` through a mount | a quota, Ctrl-C at five moments, a source with a writer, another user, a file onto itself, 24 files at once, write-behind | whole copies or clear refusals |
| mappings of frozen files | a touched mapping whose mount is stopped; 16 threads that fault at once | `on` refuses; no page is given |

The changes to containers and atimes were only read, apart from running `TestX4892...`. Nothing was tried against 0.4.0.

## Without `--kernel-cache`

This was read, not measured. Each new branch is behind `Chains`, `Lendings` or a pin, which stay unset. `asCaller` and `dropACLs` were rearranged, and send what they did.

## What is left

- With the option, `getcwd` fails once another machine has renamed a lent directory within its parent. Without it, a look-up of the new name mends that. [posix.md](../docs/posix.md) promises neither.
- A stall, which was reasoned and did not show in 25 s of trying. A borrower of a name waits for the parent's lock, so it is not seen to wake. A rename of that name has the lock, and waits for the borrower. `gateLimit` ends that after 5 s.
- Each `stat` of a directory checks all its doubtful names again, until their terms end. Two simulated seeds made about 100,000 such look-ups each, for fewer than 4,000 terms of names.

## The tests

- None of the six steps loosens a check. With `isCounted` made always true, `TestX3620NoSecret...` fails, so it tests something again.
- The new tests of lent directories, of X4830 and of `twinfs cp` passed 6 times on busy cores, and twice starved on two. `chain_test.go` passed 30 times, and its short tests 1,000 times.
- The new whole-grid tests of lent directories wait for a round of calls that is mostly cached. That needs some speed, but the wait is repeated, and no answer depends on it.
- Seeds 8, 16, 24 and 32, the gate's four with the option, pass. Counters showed 27,256 terms, 1,938 voidings and 1,581 pauses of waiting calls in them.
- **Those seeds never answer from an ACL that came with attributes, and never refuse a frozen file's page.** Other seeds were not counted. Only the wandering calls ask for ACLs.
