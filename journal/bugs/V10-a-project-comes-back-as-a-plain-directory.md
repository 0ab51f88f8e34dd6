# V10. A project came back from the safety net as a plain directory

- **Found by:** independent testing of snapshots, the trash and quotas.
- **Showed:** it had no limit and no schedule.
- **Cause:** going into the net made its top part of another project, and its account ended.
- **Fix:** a top that the net would take stays in its own project's trash for the net's time.
- **Test:** `TestV10...`.
- **Cost:** it counts as one file of its owner's meanwhile.
