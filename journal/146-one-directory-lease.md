# 146. One directory lease

**Problem.** Holds and delegations both mean "I may answer changes here". Each had its own states, goroutines, way to end and record of losses. Both read the clock and
waited inside their logic, so nearly every test of them needed a grid.

**What is shared now** (`client/leases`): the states, the claims on callbacks, the queue, draining and giving back, the waits, and the table of losses. A scope adds only what it knows
of its directories: a set of names and example attributes, or a shadow. The queue has two lanes, since a deferred creation must wait for its save, and a written-behind change must not.

| option | verdict |
|---|---|
| one request on the wire for both scopes | the next release must speak 0.2.0's two as well, so there would be three. Not done |
| let the shadow predict new files too | a primary of 0.2.0 sends no inode with a hold, and examples take ten lines. Not done |
| keep the blocking code, and test it in virtual time | the order of goroutines is then part of every test |
| a state for each call, in an enum | eight blocking functions became about twenty states, on paper |
| a call returns a *step*, which may be "wait for this lease, then resume" | chosen. The code keeps its order, and a test resumes steps by hand |

The transcripts run the machine against the real cache, rules and table of recalls. All of them take 0.2 s.

**Size.** The guess was 900 lines fewer. It was wrong: the two mechanisms shared their life cycle, about a tenth of each, and little else. Parting the machine from its driver cost as much as that saved.

**What changed at the edges.** A hold now ends when its session does, and gives up its callbacks only once its files are committed. A second new file of one name is covered too.
A page of entries is fetched in the background, so it outlasts a caller who leaves.

**For later work.** `user.mayAsk` alone decides where changes are written behind, and both scopes can live in one machine, so a choice for each tree belongs there and in `Keeper.Scope`.
`Cache.Changing` is the one place where a mount's own change empties its cache, and `Effects` tells it which names those are.
