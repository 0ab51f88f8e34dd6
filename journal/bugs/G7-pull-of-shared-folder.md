# G7. A pull of a shared folder saved a page of HTML

- **Found by** the review of 0f0cbb5.
- **Showed.** A third-party COPY from a link to a folder succeeded, and replaced its target with the index.
- **Cause.** A failed PROPFIND was taken for "not a directory", and a link refuses PROPFIND.
- **Fix.** The index has the header `Twinfs-Listing`, and a pull refuses that.
- **Test.** `TestG7...` in `test/access`.
- **Cost.** None. The source must be a gateway of this version.
