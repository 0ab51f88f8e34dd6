# 342. Stopgaps that last

[315](315-a-schedule-outlasts-its-allowance.md) let any writer cut a project's future snapshots to one period, by spending their allowance (Q23). The options were reasoned, not measured.

| option | outcome |
|---|---|
| charge kept bytes to their writer, and refuse that user's changes | rejected: a checkpoint that is rewritten daily would stop its job, and a blob's record names no writer |
| cut one user's files out of a snapshot | rejected: a snapshot never changes |
| end a stopgap early only while the snapshots hold three times the project beyond the allowance | chosen. Locked snapshots stop at about one time, so spending the allowance once no longer has a lasting effect |
| put what a stopgap shows in its owner's safety net when it is destroyed | chosen as well. A writer who goes on rewriting can still end the stopgaps, but fills only the nets of the files' owners, and the largest net shrinks first |

Left: under such rewriting, a destroyed file is kept for the net's seven days, and not for a longer schedule's time. A stopgap has the keeping time of the most frequent rule alone.
