# A30. `user sync --exclude bob` removed bob

- **Found by** independent testing of tokens, keys and accounts.
- **Showed.** His credential was revoked, and he came back under a new number.
- **Cause.** An account with no selected entry was taken for one that had left.
- **Fix.** An account that the filter leaves out is treated like one made by hand. Only its mapping can end, if the directory no longer gives it that number: whoever has the number next would get its files.
- **Test.** `TestA30...` in `internal/admin/directory`.
- **Cost.** To be rid of such an account takes `user remove`.
