# X3594. A site's death fails saves while the primary goes round to the stores

- **Found by:** independent testing of the core's fixes.
- **Class:** other promise.
- **Promise:** when a site dies, writes go on within 5 s, with no error.
- **Showed:** the primary had lost its paths to the stores, and saves went on through its neighbour. When Southmere then died, saves at Northgate failed. One server's death paused them for 8 to 11 s, where 3 s are promised. In release 0.3.0 the first cut already stops saves (X3006).
- **Cause:** the keepers have `Detours` of their own, which learn of a cut only when a drop must be recorded. By the log that took 5 s, which is longer than `recordPatience`.
- **Fix:** the primary's own failures to dial a keeper have a way round kept ready. By the code, a primary that has had no work for that store for over a minute still finds it late. One trial after 100 idle seconds failed no save.
- **Test:** `TestX3594AScoutsFailureHasADetourReadyForTheFirstConnection`.
- **Since:** [X3820](X3820-a-keeper-is-reached-late.md) replaced that fix and its test.
