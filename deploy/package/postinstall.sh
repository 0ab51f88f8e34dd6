#!/bin/sh
# No node is restarted: an upgrade goes one node at a time, when the operator has seen that the grid is healthy.
set -e
getent passwd twinfs >/dev/null || useradd --system --user-group --home-dir /var/lib/twinfs --shell /usr/sbin/nologin twinfs
[ ! -d /run/systemd/system ] || systemctl daemon-reload || true
