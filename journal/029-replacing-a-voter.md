# 29. A voter is replaced through the configuration, and not through the membership

*2027-01-04.*

A replacement needs two things: everyone must find it, and nobody may listen to the old machine. Two processes in one
member could vote twice.

The membership or the namespace would be the natural place to say so. But the case that matters most has no majority: one
site is down and a server at the other is dead, so nothing can be committed until the replacement votes. The witness
has no namespace either. What is left is the operator's word, so it goes in `cluster.toml`, which every process
re-reads. The price is that the file must be copied, and that a machine which misses it still trusts the old one.

To name the old machine we considered a list of certificate serials, but the operator may not know them all, and a
counter in the certificate, which every renewal would have to carry on. Instead the file has the time of the
replacement, and certificates from before it are refused. Both times come from the authority's clock.

A process never goes back to an earlier entry, so copying an old file by mistake lets nobody back in while it runs.
Since [X230](bugs/X230-voter-misses-a-replacement.md) the new machine's certificate has the time too, and is passed on.
All of this is reasoned; the tests replace every voter under load, and bring an old machine back.
