# X3154. A member cannot restore the mode of his own closed directory

- **Found by:** a review of the tests that 86e458b0 changed.
- **Showed:** after `chmod 700 d`, its owner's restore leaves the mode, names the directory and fails. The files do come back. 0.3.0 restores the mode too.
- **Cause:** since A3's fix no restore lets anyone new into a directory, whoever asks.
- **Fix:** open. To exempt the directory's owner would bring A3 back for him: restoring the project would show his newer files to others. It needs a way for him to say that he means it.
- **Test:** `TestX3154...`, expected to fail. It has the assertions that `TestX2270...` had lost.
