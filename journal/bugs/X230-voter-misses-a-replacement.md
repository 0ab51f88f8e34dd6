# X230: a machine that missed the new `cluster.toml` still trusts a replaced voter (open)

- **Seen:** a metadata server was replaced, and the witness was started with the old file. It went on accepting the old machine's credential, though every other voter knew better. Two processes could so vote as one member; the test does not go that far.
- **Cause:** a replacement is recorded only in `cluster.toml` ([why](../029-replacing-a-voter.md)). For the same reason, a client with the old file cannot find the new machine.
- **Fix:** none was tried. Peers could pass on the replaced nodes' entries, signed by the authority, and each would have to keep them on disk. Unsigned, they would let one stolen server shut out the rest.
- **Test:** `TestX230AVoterThatMissedTheNewConfigurationRefusesAReplacedOne`, expected to fail.
