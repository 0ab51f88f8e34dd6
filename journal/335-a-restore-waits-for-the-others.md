# 335. A restore waits for the other servers

A restored server's membership overrules every other history. `twinfs restore` wrote it as soon as no voter answered, which is also how a live grid looks from a site that is cut off ([Q26](bugs/Q26-a-restore-rolled-back-a-live-grid.md)).

| option | outcome |
|---|---|
| The command checks harder | It cannot. The procedure has every voter stopped, and a stopped server's disk may be whole. |
| The restored voter ignores a peer with a newer journal | Its own gossip already carries a term that deposes the primary, so it would have to be mute too. It could then never hear anyone, as a peer counts only once it echoes. |
| The others refuse a restored log | Release 0.3.0 would not, and the witness has no journal to judge by. |
| **The backup waits in a folder of its own** | Chosen. The protocol does not change. |

The first three were only reasoned about. The server runs with an empty disk, which is always safe, and listens. A primary, or a whole journal that has all that the backup has, makes it delete the unpacked copy.
Once the other three servers have answered with nothing of the kind, it renames the folder, and starts again on it. A restore that is killed half way now leaves no membership behind.

A site that has burnt down never answers. `restore --lose SITE` names that loss. The server then needs only its neighbour and the witness, and waits while either backs a primary.
`promote --lose` was not used for this, since it plans from whole journals, and the waiting server has none.
