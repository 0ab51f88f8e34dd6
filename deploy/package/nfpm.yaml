# What build.sh puts in the packages. Paths are from the top of the repository.
name: twinfs
version: ${VERSION}
arch: ${ARCH}
section: net
maintainer: The twinfs maintainers
license: Apache-2.0
description: |
  A shared file system that keeps every saved file at two sites
  One program runs the servers, the mount and the commands. Installing it starts nothing.
recommends:
  - fuse3
  - ca-certificates
umask: 0o022
contents:
  - {src: dist/bin/*, dst: /usr/bin/}
  - {src: /usr/bin/twinfs, dst: /sbin/mount.fuse.twinfs, type: symlink, packager: deb}
  - {src: /usr/bin/twinfs, dst: /usr/sbin/mount.fuse.twinfs, type: symlink, packager: rpm}
  - {src: /usr/bin/twinfs, dst: /sbin/umount.fuse.twinfs, type: symlink, packager: deb}
  - {src: /usr/bin/twinfs, dst: /usr/sbin/umount.fuse.twinfs, type: symlink, packager: rpm}
  - {src: deploy/systemd/*, dst: /usr/lib/systemd/system/}
  - {src: deploy/network/sysctl.conf, dst: /usr/lib/sysctl.d/30-twinfs.conf}
  - {src: deploy/network/modules.conf, dst: /usr/lib/modules-load.d/twinfs.conf}
  - {src: dist/man/*, dst: /usr/share/man/man1/}
  - {src: dist/completion/bash, dst: /usr/share/bash-completion/completions/twinfs}
  - {src: dist/completion/zsh, dst: /usr/share/zsh/vendor-completions/_twinfs, packager: deb}
  - {src: dist/completion/zsh, dst: /usr/share/zsh/site-functions/_twinfs, packager: rpm}
  - {src: dist/completion/fish, dst: /usr/share/fish/vendor_completions.d/twinfs.fish}
  - {src: deploy/alerts.yml, dst: /usr/share/twinfs/alerts.yml}
  - {src: deploy/grafana-dashboard.json, dst: /usr/share/twinfs/grafana-dashboard.json}
  - {src: docs/*.md, dst: /usr/share/doc/twinfs/}
  - {src: CHANGELOG.md, dst: /usr/share/doc/twinfs/CHANGELOG.md}
  - {src: LICENSE, dst: /usr/share/doc/twinfs/copyright}
  - {dst: /etc/twinfs/credentials, type: dir}
scripts:
  postinstall: deploy/package/postinstall.sh
