# O13: idle connections use up a server's descriptors

- **Found by** the review of 0f0cbb5.
- **Showed:** with no credential, a stranger made servers call their disks broken, and sometimes exit.
- **Cause:** nothing bounded the connections that a server accepted.
- **Fix:** `transport.acceptor` keeps a reserve of descriptors. When the rest are taken, the oldest connection that has not shaken hands is closed. Clients get only part of the room, so the grid's nodes can still connect.
- **Test:** `TestO13ConnectionsLeaveAServerDescriptorsForItsDisk`, `TestO13ClientsLeaveRoomForNodes`.
- **Cost:** clients get 38% of a limit of 1,024 descriptors, 67% of 20,000, and 87% of a million.
