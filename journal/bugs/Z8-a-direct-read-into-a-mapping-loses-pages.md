# Z8: a direct read into a mapping loses pages

- **Found by:** independent testing of the documented limits.
- **Showed:** the read, `msync` and `close` succeeded while another program mapped the file, and some pages lacked their bytes.
- **Cause:** by reading, the kernel drops a file's pages whenever a direct descriptor is mapped.
- **Fix:** none yet.
- **Test:** its script in `test/finds`.
