# X1921. `ls -l` and `find` named the wrong owner

**Symptom.** With a centre's credential, a file was shown, and matched by `-user`, as belonging to whoever has its owner's grid number at that centre.

**Cause.** The commands translated a number from the centre's to the grid's, though it was the grid's already.

**Fix.** They look the number up as it is.

**Test.** `TestX1921ACentresCredentialNamesOwnersByTheGridsNumbers`.
