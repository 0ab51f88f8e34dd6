# KJ37. Servers that are silent from load pass for hung

- **Found by:** a review of the journal, in [O4](O4-busy-metadata-servers.md) and [O5](O5-slow-stores.md).
- **Run:** `TestO4...` and `TestO5...`. They pass: servers that give any sign of life are waited for, and silent ones bring `EROFS` in time. The drop of a site whose stores are overloaded was not run.
- **No change.** Nine seconds of silence cannot be told from a cut, for which promise 3 demands `EROFS` within ten.
