# X1127. A move of an upload that could be only half made left another copy at each try

- **Found by** a tester of X1121's fix.
- **Showed:** both stores of an unsaved upload were draining, and one site had no other. A store at the other gained a whole copy every 20 s, and kept them while the file was open.
- **Cause:** a move that failed forgot the copy that it had made.
- **Fix:** that copy takes the place of the one that is leaving its site, and later tries make only the other.
- **Test:** `TestX1127...` in `files`.
- **Cost:** none.
- **Later,** the test ran out of time on a busy machine. By reading, each try waited most of a minute for a site of draining stores to be dropped, and kept its new copy to itself meanwhile. A move now does neither.
  That was not the cause, as it failed again. A move tried only the first site that lacked a copy, and a client that seems to be at a centre starts with the other one. It now tries either.
