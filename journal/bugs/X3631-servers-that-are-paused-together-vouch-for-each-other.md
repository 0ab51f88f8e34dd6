# X3631. Servers that are paused together vouch for each other

- **Found by:** a review of what [KL38](KL38-a-paused-server-gave-old-answers.md) left.
- **Shows:** If the virtual machines of a site's two metadata servers are paused together, they can give old answers for 1.5 s afterwards, unflagged.
- **Cause:** A server checks its clock against its neighbour's, which has lost the same time.
- **Open.** No fix has been tried. One that might do: ask the other site, which costs each new client a round trip there.
- **Test:** `TestX3631...`, which is expected to fail.
