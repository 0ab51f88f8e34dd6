# X1725. The list of open files could outgrow a message in mid-upgrade

- **Cause:** a grant from a server of 0.2.0 goes into the list whole ([131](../131-passes.md)). It has up to 3 KiB, so as few as 5,000 open files could pass the limit, and no keep-alive could then be sent.
- **Fix:** if the list is too long, it goes without the grants that take more than their share.
- **Left in 0.3.0 (KJ9):** if such a file is deleted, and is not read between the upgrade of the servers and the retirement, it is freed afterwards, and reading it fails.
  That cannot occur since: every grant of protocol 6 has a proof, and whole grants are no longer sent. The test now shows that the longest list fits with every proof.
- **Test:** `TestX1725...` in `internal/client/files`.
