# X3363. `user sync` did not check the members of a low group that it follows

- **Found by** a tester, by reading the fix of A32.
- **Showed.** A mistyped member took the real one out of the group, where any other group stops the run.
- **Cause.** `UnknownMembers` looked only at the groups that the filter selects.
- **Fix.** It looks at all that the plan follows.
- **Test.** `TestX3363...` in `internal/admin/directory`.
- **Cost.** None.
