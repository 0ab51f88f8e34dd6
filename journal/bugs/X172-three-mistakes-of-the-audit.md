# X172, X173, X174: three mistakes of the audit's own

- **Found by** the audit.
- **X172 showed** as PR27 with seed 3005: a flagged history lacked a version. The client listed the versions and then read the file. An old listing
  and a new file, either side of a heal, are both right, yet lack what the file held at the cut. That this is what happened is inferred.
  It now reads the file first, and the checker also judges that answer alone.
- **X173 showed** as PR23 with seed 4001: both sites held contents that nobody saved. The editor skips a change that leads back to earlier contents, but kept it in its model.
  Replayed from the seed, the calls that it made give the digest that both sites gave. It now takes the change back.
- **X174 showed** in the same run: a read of `@TIME` during a one-way cut found an empty file, and the client died as it recorded that. So its flag is not known.
  The read of that file just before, at the cut-off site, was flagged and empty too, as an overwrite had begun at the cut. Such an answer is now recorded and judged.
- **Cost:** none. twinfs is unchanged.
