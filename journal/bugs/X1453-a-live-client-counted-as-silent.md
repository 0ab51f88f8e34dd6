# X1453. A client that answered could go on counting as silent

- **Found by** a tester of [X1403](X1403-a-silent-clients-second-for-each-change.md)'s fix, which brought it. It showed in a unit test, and not on real processes.
- **Showed:** after one true silence, two staggered changes of one client each kept the other from holding anyone off, so that both could starve.
- **Cause:** a change that had been given no time counted as one whose time had run out.
- **Fix:** only a change that has had its second shows that the client is silent.
- **Cost:** none.
- **Test:** `TestX1453...` in `meta/primary`.
