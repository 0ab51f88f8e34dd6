# N7. A client's open files beyond 262,144 were freed under it

- **Found by** the review of 0f0cbb5.
- **Showed.** Every open succeeded. A file that was then opened, and removed by another client, was freed while open.
- **Cause.** A primary keeps only so many of a session's open files, and the client had no limit.
- **Fix.** The client refuses the open that would pass 245,760 files, with `ENFILE`. The rest is room for opens that are under way. One user gets at most seven eighths of what the others have left.
- **Tests.** `TestN7...` in `test` and `internal/client/files`.
- **Cost.** A lone user can have 215,040 different files open through one client.
