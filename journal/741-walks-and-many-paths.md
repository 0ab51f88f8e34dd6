# 741. Walks, and many paths

*2027-01-10.* These cure the five gaps of [740](740-each-way-in.md).

## Many paths

Look-ups change nothing, so a command makes them together and takes their answers in order. Changes are harder: `rm -r a/b a` succeeds only in that order, and `chmod u=g,g=o f f` applies twice.

| way to tell which changes can go at once | |
|---|---|
| All of them | The outcome of such lines would be a race |
| Those with one parent, by their text | It needs no look-up, but `find` gives only about ten in a row |
| **Look each up first** | Built. A run goes on while each path is reached with no link or `..`, and no file is another or inside another. Any other path, or a missing one, is taken alone |

The look-up only sorts the paths. Each change is made just as before, with its own look-ups and guards, so a wrong sorting can cost an order but no right.
After a failure that ends the command, as at a read-only grid, up to 255 later paths may have been done.

## The order is kept by default

The same outcome is not enough, since others watch. `mv data DONE /out` could show the marker first, and `rm -r out out.lock` could free the lock and then delete what its next holder wrote.
0.4.0 did neither. So changes go at once only with `--any-order`, which the purge in `find`'s help has. The times for changes to many paths, here and in 740, are with it; without it they are those from before.

## Walks

`find`, `ls -R` and `sum -r` print in order, so they cannot fork as `du` does. `Dir.ListingAhead` keeps the directories that have been seen and not reached, sorted by path, and fetches the first 128.
A plain budget was rejected on paper: the top's far subdirectories would fill it, and the near ones below them would get none. So the window is by order, and the budget is eight times as large.
A listing that failed, or is ten seconds old, is asked for again at its turn, and one that the walk passes over is dropped.
