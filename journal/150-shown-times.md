# 150. What a stat showed is what is saved

## The problem

`fstat` showed the time of the last write by the mount's clock, and the save took the primary's. git records the first, and so took its own files for edited ones (X1580).

## The rule

A stat dates the unsaved work, and the save carries the times. The primary keeps each if it is within 5 s of its own clock and the file has not changed since. A write forgets them.
The mount shows a time only if it expects the primary to keep it. Otherwise it saves before it answers: if a save is under way, if over 8 MiB are unsaved, or if it does not know the primary's clock to within a second.
If nothing is written for 2 s after a stat, it saves then. That includes bytes that overwrite others.

## Options

All were reasoned.

| option | outcome |
|---|---|
| Always save the time of the write | A file that is closed an hour later gets an old time, and `make` or an incremental backup misses it for good. |
| Save at every stat, as NFS does | Right, but a commit for each `fstat` between writes. It is what happens beside a primary of protocol 5. |
| Show the time of the write, and save first if that is old or not above the ctime | The first plan. It saves needlessly after any pause, and whenever an earlier save was committed after the write. |
| Take the time at the first stat after the write | Chosen. The time is always fresh, and can be put above the ctime. Linux's multigrain timestamps also give a file a new fine time only around a look. |

The mount's clock may be wrong. Every reply that shows a range lease has the primary's clock, and with the times of asking and answering that bounds the difference.
The mount uses its own clock, moved into those bounds. So a good clock is left alone, and a bad one is within a round trip of the primary's.

A creation that is answered under a hold carries its time too, so a stat of a new, empty file needs no commit.

## What it leaves

If a fault or a storm delays the save until 5 s after the stat, the file gets the save's own time. Keeping the old one would hide the change from backups, and failing the `close` would lose bytes for the sake of a time.

## Measured

Two rebases of 25 commits each finished, at the far site and at a centre, on a busy machine. With their set-up they took 69 s and 256 s, nearly all of it round trips.
The `fstat` before each `close` took 0.1 ms at the centre, and saved nothing.
