# X4450. Bytes that rot in the spool are saved

- **Found by:** reading the path of bytes.
- **Class:** wrong answer, if a client's disk or memory is faulty.
- **Showed:** with a spool that gave back one wrong bit, a file was saved with that bit, and its checksums were good.
- **Cause:** an upload made its checksum from what it read back. Only a save that named its blob, of up to 8 MiB, used one that was made as the program wrote.
- **Fix:** a buffer sums all that is appended, and an upload whose receipts differ from that fails. It costs one more pass of CRC-32C past 8 MiB.
- **Test:** `TestX4450...` in `internal/client/files`.
