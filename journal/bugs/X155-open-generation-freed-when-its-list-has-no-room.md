# X155: a replaced generation is freed when its list has no room

- **Found by** a tester of the first fixes.
- **Showed:** as X154, but the open file is overwritten and not removed. Its old copies, or unsaved uploads, could be deleted. So too if the list was refused for the rate of holds.
- **Cause:** only lists that were kept retained copies.
- **Fix:** a refused list leaves a sketch, a Bloom filter of its inodes, which retains copies within its users' allowances. It counts as a report, so the session is not ended for want of one.
- **Tests:** `TestX155AReplacedGenerationIsKeptThoughItsListHasNoRoom`, `TestX155UploadsAreKeptThoughTheirListComesTooOften`.
- **Cost:** 4 KiB for each such session. A sketch of a long list also retains other files' dead copies, which use up those allowances.
