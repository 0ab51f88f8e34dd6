# 47. Forced single-site mode, for a site with no stores

*2027-01-04.*

If all of a site's stores die while its metadata servers run, the membership counts the site as up, and saves fail until a store is back.
The only way on was to stop those servers too.

- *Drop the site after a while.* As safe as any drop. But stores that hang look like stores that are slow, and a slow store must never
  cause saves to be kept at one site. A full site must give `ENOSPC`, too. Not built.
- *A command that drops it once.* The site would rejoin as soon as one store answered a heartbeat, however useless.
- *A wish in the membership:* the operator's standing order to use only one site (`twinfs mode single-site`). Chosen. It outlasts
  failovers, and the drop, the handover and the return are the ordinary ones.

The wish gives way while the chosen site lacks a metadata server. Otherwise a grid could be left with no primary, and so
with nobody to take the wish back.

The first version went single-site with the witness just dead, in the first simulated test written for it: the witness had not been
missed yet, and a server at the site being dropped made up the majority. Now the witness must have the wish before it is acted on.
