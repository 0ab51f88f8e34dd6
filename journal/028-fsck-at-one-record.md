# 28. fsck compares the servers at one record, and runs on a server

*2027-01-04.*

Four busy servers are never at the same record at the same moment, and a digest of two different states says
nothing. The options, reasoned and not measured:

- Stop changes while the views are taken. That is a pause for every user, to run a check.
- Put a marker in the journal. It needs a new kind of record, and a primary; fsck matters most without one.
- Ask each server for a view at a record that is still to come. This is what we do.

The command first asks for the newest view, which is enough on a quiet grid. If the answers differ it aims ahead by
three times what the journal moved during the last attempt. A server whose record never comes answers with its
newest, so a load that ends costs 3 s and no more.

The checks run on a follower and not in the command, which would need its own copy of the namespace. Every rule is
checked by look-ups from both ends, so nothing is collected but the bad copies. Those were first kept in a map,
capped at a million. A grid with two million missing copies showed what was wrong with that: the rest were reported as
sound. Now they are kept as runs of serials, and a store that is not examined to the end vouches for nothing.

A million files first cost the follower about 85 s of processor time, mostly in point look-ups. Answering those from one
open iterator for each table brought it to about 33 s (single runs on a loaded machine).

The stores cannot be seen as of one record. A copy that the view has and its store lacks may have been deleted since,
rightly. So each such copy is looked up again in the newest state before it is reported.
