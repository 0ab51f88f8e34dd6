# X5090. A second Put of one open file saved an empty file

- **Found by** reading [741](../741-walks-and-many-paths.md)'s changes. It was never released.
- **Showed:** a Go program calls `Put` with an open file of up to 1 MiB, gets `ENOENT`, makes the directory and calls again. The second call succeeded, and saved no bytes.
- **Cause:** to spare round trips, `Put` read a small file before it looked at the name. In 0.4.0 such failures came before the first read.
- **Fix:** a `Put` that fails puts such a file's offset back. One that cannot seek is not read early.
- **Cost:** one `lseek`.
- **Test:** `testPutFromFiles`.
