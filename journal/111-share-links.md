# 111. Links to share

*2027-01-05.*

**Problem.** A researcher wants to give a file or a folder, for a week, to someone with no account. Their token lasts an hour, and a gateway keeps no data and has no rights. The options were reasoned, not measured.

- Put the token in the link. It ends too soon, and gives away all that the token allows.
- Let gateways sign links, and read the files by a right of their own. A stolen gateway then has every file, and a link outlives its maker's access.
- A table of links at the metadata servers. It needs its own limits, expiry and listing.
- A new kind of proof, sealed by a metadata server, for which any of them gives a short-lived certificate: the maker's, with the one scope `read:PATH`. We took this.

**So a link has no rights of its own.** Each request is judged as its maker's, by the modes, ACLs and groups of that moment. It carries the serial, or the time of issue, of the proof that it was made with, so revoking that or removing the user ends it.
Scopes are judged by where a file is, so a symbolic link in a shared folder leads nowhere else, and a scope that only reads shows no earlier versions.

**Withdrawing one.** What is sealed cannot be taken back, so a link works only while the file has its mark, the attribute `user.twinfs-link.ID`. The gateway reads it at each request, and only gateways may redeem links. That one rule gives four things:
links can be listed and withdrawn; another file that takes the name is not shared, though a `PUT`, which inherits attributes, is; one who may only read a file cannot publish it; and a stolen token that may only read cannot be made to last a month.

**It is off** until an operator sets `link_days`, since it lets data leave with no login, and lets a token that may write outlast itself as a reader.

**Strangers use up the limits of "links of USER"** at a gateway, not the user's own.

**What we found.** A certificate holds its scopes as JSON, which turns a byte that is not UTF-8 into U+FFFD, and so one path into another. Such a scope is now refused, in a token too.
And restoring a replaced file brought back its marks, and so links that had since been withdrawn. A file now loses them as it leaves the trash.
At first any writer could set a mark, and its name can be read from the link. So one who had a link, even a withdrawn one, could mark a directory of their own at its path, move the maker's private files into that, and read them. Only gateways now see or set marks; root may remove one (X1345).

**Limits.** A link shows its maker's name and the whole path. A rename drops the file's marks, but a link works again if a directory above it is renamed back. Whoever may write a shared folder can move its maker's other files into it, if they may move them at all. A user who is only disabled at the issuer keeps their links; revoke them. A site that is cut off has not heard of a withdrawal, as it has not of a `chmod`.
