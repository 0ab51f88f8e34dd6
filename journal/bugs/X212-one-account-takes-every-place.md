# X212: one account can take every client's place at a server with few descriptors

- **Found by** a tester of the first fixes.
- **Seen:** by reading. With 1,024 descriptors there is room for 384 clients, and a user may have 4,096 connections.
- **Cause:** an account's limit took no notice of the room that there is.
- **Fix:** an account may have three quarters of the room that others leave (`acceptor.claim`).
- **Test:** `TestX212OneAccountLeavesRoomForOtherClients`.
- **Cost:** a centre that is a server's only account can use only three quarters of its room for clients.
