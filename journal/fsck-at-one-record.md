# fsck compares the servers at one record, and runs on a server

Four busy servers are never at the same record at the same moment, and a digest of two different states says
nothing. The options, reasoned and not measured:

- Stop changes while the views are taken. That is a pause for every user, to run a check.
- Put a marker in the journal. It needs a new kind of record, and a primary; fsck matters most without one.
- Ask each server for a view at a record that is still to come. This is what we do.

The command first asks for the newest view, which is enough on a quiet grid. If the answers differ it aims ahead by
three times what the journal moved during the last attempt. A server whose record never comes answers with its
newest, so a load that ends costs 3 s and no more.

The checks run on a follower and not in the command, which would need its own copy of the namespace. Every rule is
checked by look-ups from both ends, so nothing is collected but the bad copies, and those are capped at a million.

The stores cannot be fixed in time. A copy that the view has and its store lacks may have been deleted since, rightly.
So each such copy is looked up again in the newest state before it is reported.
