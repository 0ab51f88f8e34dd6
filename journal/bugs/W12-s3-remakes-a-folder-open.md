# W12. A group's directory of mode 2770 came back as 2755

- **Found by** independent testing of the gateways.
- **Showed.** After its one key was deleted and put again, a guest could read it and members could not write.
- **Cause.** A directory with its parent's mode counted as having no rights of its own, but is not made again with that mode.
- **Fix.** That exception is gone. X1705's test demanded it for modes 0700 and 0750, and now demands that those stay.
- **Test.** `TestW12...` in `test/s3`.
- **Cost.** More empty directories stay, and are listed as folders.
