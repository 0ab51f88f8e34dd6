# 219. A site still cannot rejoin without the witness

*2027-01-08. Reasoned, and not built.*

**Wanted.** If the witness dies while one site is alone, and the other site returns, writes should resume with no operator ([X556](bugs/X556-writes-wait-for-a-missing-voter.md)).
The condition was that [X70](bugs/X70-witness-down-through-a-rejoin.md) and its kin stay as strict.

**Why it cannot be met.** Compare two stories.

1. Southmere is alone. It and the witness lose power, and start again. Northgate is still away. They must resume.
2. Southmere is alone, and the witness stops. Southmere's disks are backed up. Northgate rejoins, and files are saved. Southmere is put back, the witness starts on its own sound disk, and Northgate is out of reach.

The three voters hold the same bytes in both. Only Southmere's stores could tell, by [their milestones](135-the-stores-remember.md), and only if they were not put back too.
Today the second story is safe even when the whole site is restored, since its saves are refused. A wrong answer needs the witness to be restored as well. With the change, restoring one site would be enough.
Committing on all four servers with no change of membership has the same two stories.

**Decision.** The grid stays read-only until the witness is started, on an empty disk if need be.
