# X4931. The status shows traffic to a dead site

- **Found by:** reading `twinfs status` [on 41 machines](../680-where-the-time-goes-in-0.5.0.md), after every server of one site had been killed under load.
- **Showed,** both times: the line `Link` gave over 300 MiB a second towards the dead site, 30 s and 100 s after its death. The lines that said which files were at risk, and that none was moving, were right.
- **Cause:** not traced.
- **Open.**
- **Test:** none.
