# X4931. The status shows traffic to a dead site

- **Found by:** reading `twinfs status` [on 41 machines](../680-where-the-time-goes-in-0.5.0.md), after every server of one site had been killed under load.
- **Showed,** both times: the line `Link` gave over 300 MiB a second towards the dead site, 30 s and 100 s after its death. The lines that said which files were at risk, and that none was moving, were right.
- **Cause:** the files were being read back just then, by mounts at a centre of which half preferred the dead site. Such a read asks for the link's permits, since the client may be at that site. So the bytes were real, and their destination was not. One such mount in the lab showed the same.
- **Fix:** while a site is down, the line names "clients that prefer" it, and the JSON has `to_clients`. The reads are still paced, and still count in `twinfs_link_bytes_total`.
- **Test:** `TestX4931...` in `admin/status`.
