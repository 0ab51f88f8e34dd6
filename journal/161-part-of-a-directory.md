# 161. Part of a directory must not pass for the whole

`twinfs user sync` removes whatever the directory lacks, so any silent gap removes people. A mock server showed four.

| answer | before | now |
|---|---|---|
| a referral | ignored; those users were removed | an error, unless `--skip-referral` names the subtree. Following it would send the password to a machine of the server's choice |
| members in ranges | an error | each range is fetched, and must begin where the last ended |
| `uniqueMember` with `#'01'B` | the member was dropped | the suffix is taken off |
| silence after StartTLS | hung, and ignored SIGTERM | a minute's limit, and the socket closes with the command |

Members whom nobody knows (`ada;bob`, `Ada`, `bobb`) were dropped in silence. The first attempt made that an error for every source. The test against OpenLDAP then failed:
a group there goes on naming a deleted entry, so one departure would have stopped all later ones, with their revocations. So LDAP's unknown members are named, and a file's are an error.
A member whom the grid has is not unknown, so that the run which removes a user goes through.

None of this has met a real Active Directory.
