# X1344. `find -mmin` was a minute off

- **Found by** a tester of the clients.
- **Showed:** a file of 90 s failed `-mmin +1` and `-mmin 2`, and passed `-mmin 1`. GNU find does the reverse.
- **Cause:** minutes were rounded down, like days.
- **Fix:** `+N` is over N minutes, `-N` under N, and `N` the minute that ends at N. A time in the future no longer passes `-mtime 0`.
- **Cost:** none.
- **Test:** `TestX1344...` in `test`.
