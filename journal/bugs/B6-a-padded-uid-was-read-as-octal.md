# B6. `user add --uid 02001` made uid 1025

- **Found by** independent testing of what operators type.
- **Showed.** The new user read an imported file of uid 1025. `--uid 0` made a new number.
- **Cause.** The flag library takes a leading zero for octal, and the protocol takes zero for "any".
- **Fix.** Every flag that is a whole number drops leading zeros, by one pass over the commands. `--uid 0` and `--gid 0` are refused.
- **Test.** `TestB6...` in `cmd/twinfs`, which tries every flag, sizes and times too.
- **Cost.** None.
