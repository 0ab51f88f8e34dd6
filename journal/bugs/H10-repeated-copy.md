# H10. A COPY was answered 201, with a third of its files missing

- **Found by** the review of 0f0cbb5.
- **Showed.** A COPY of a directory was repeated while the first still ran.
- **Cause.** The second emptied the first's half-built tree, by name.
- **Fix.** As for G5: each builds under a name of its own, and takes the destination only if that is still what it saw.
- **Test.** `TestH10...` in `test/access`.
- **Cost.** Of two copies at once, the later gets 409.
