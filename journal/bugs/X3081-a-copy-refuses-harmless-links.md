# X3081. A `COPY` was refused for harmless links

- **Found by** independent testing of the fixes.
- **Showed.** A link such as `../tree/sub`, or one that could not be followed, gave 403.
- **Cause.** W2's fix judged a link by its text, and passed on a refusal to follow one.
- **Fix.** A link that ends within the tree gets a text that stays there. One that cannot be followed is copied as it is.
- **Test.** `TestX3081...` in `test/access`.
- **Cost.** None.
