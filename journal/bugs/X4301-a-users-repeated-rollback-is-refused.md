# X4301. A user's repeated rollback is refused

- **Found by:** independent testing of [X4210](X4210-a-repeated-rollback-vouches-for-nothing.md)'s fix, which caused it.
- **Promise:** a rollback can be run again (versions.md), and needs no credential on a mount's paths (user-guide.md).
- **Showed:** a user deleted a file, rolled its directory back through a mount, and ran that again. It failed with "a mount does not do that for its users".
  So does any of their rollbacks to a time before a file in the tree came out of the trash. An administrator's succeeds.
- **Cause:** `rollback.confirm` in `internal/client/history/rollback.go` sends a `Save`, which `narrow` in `internal/client/agent/admit.go` does not pass on.
- **Fix:** a mount passes on a `Save` that has nothing but its file, and so only asks whether that is safe.
- **Test:** `TestX4301...` in `client/agent`.
