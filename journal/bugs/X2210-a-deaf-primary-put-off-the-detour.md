# X2210: a primary that could not hear a client put off its detour

- **Found by** the simulation's `centre-loses-primary`, which was then taken out of the draw for a while.
- **Showed:** in a one-way cut, saves paused for 5.9 to 6.6 s.
- **Cause:** the primary's keep-alives and late answers, for changes that had arrived before the cut, each made it live again. So did each new availability.
- **Fix:** the primary marks what it sends to a client that it has not heard for 400 ms. Such a batch is no answer to a ping. See [284](../284-a-second-look-at-the-relay.md).
- **Tests:** `TestX2210...`, and that fault, which every seed may draw again.
