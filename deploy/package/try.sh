#!/bin/sh
# Installs a .deb on this machine, starts a grid from it, and removes it again. It needs root.
set -eu
dir=$(mktemp -d)
up=
clean_up() {
	[ -z "$up" ] || { kill $up && wait $up; } || cat "$dir/log"
	rm -rf --one-file-system "$dir"
	dpkg --purge twinfs
}
dpkg --install "$1"
trap clean_up EXIT

/usr/bin/twinfs --version | grep -F "twinfs $(dpkg-query --show --showformat '${Version}' twinfs) "
dpkg-deb --contents "$1" >"$dir/contents" # some machines are set to install no manuals
for path in man1/twinfs-cp.1.gz completions/twinfs system/twinfs-meta@.service system/twinfs-relay@.service sbin/mount.fuse.twinfs sbin/umount.fuse.twinfs; do
	grep -F "$path" "$dir/contents"
done
id twinfs
(cd /usr/lib/systemd/system && systemd-analyze verify --man=no ./twinfs-witness.service twinfs-meta@northgate-meta1.service)

/usr/bin/twinfs up --dir "$dir/grid" >"$dir/log" 2>&1 &
up=$!
until grep '^ready' "$dir/log"; do
	kill -0 $up
	sleep 0.2
done
cp /usr/bin/twinfs "$dir/grid/mnt/northgate/"
cmp /usr/bin/twinfs "$dir/grid/mnt/southmere/twinfs"
/usr/bin/twinfs status --config "$dir/grid/cluster.toml" --json | grep '"mode": *"two-site"' >/dev/null
