# X4081. The net gives up an unseen file that passes a quota

- **Found by:** a review of what [X3790](X3790-the-net-gives-up-what-another-client-removed.md)'s fix left.
- **Showed:** a file is removed after a flagged answer, and its owner's net holds more than their quota, as after two outages in a week. The file is given up early, which `trash list` reports.
- **Cause:** the net is spared by spans of time, which take in whatever else the owner deletes then. Without the quota, a user could store any amount there.
- **Fix:** each span adds up what it took that was there when the absence ended. That much is not held against the quota. See [440](../440-the-net-beyond-a-quota.md).
- **Cost:** a net can pass its owner's quota by what they had at the end of each absence. A user with spans has one more key, which is written only once the upgrade is finished.
- **Still open:** [X4282](X4282-the-net-gives-up-what-a-link-led-to.md).
- **Tests:** `TestX4081...` in `meta/namespace`.
