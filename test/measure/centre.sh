#!/bin/bash
# Times what an ordinary user does at a centre that is 9 ms from both sites, on a new grid in $TMPDIR. It needs root.
#
#   test/measure/centre.sh TWINFS rights|epochs|relay|crowd...
#
# rights  changes the rights of 100,000 files, in directories of uneven sizes
# epochs  reads 2.5 GB of files in two random orders, through a mount that caches a tenth of that, and checks every byte
# relay   counts a relay's processor time, for a file that fits its memory and for one that does not
# crowd   has $READERS clients read one file of 200 MiB at once, each with its own connections and cache, and checks every byte
set -eu
twinfs=$(realpath "$1")
shift
work=$(mktemp -d)
chmod 755 "$work"
cp "$twinfs" "$work/twinfs"
export PATH=$work:$PATH TWINFS_CONFIG=$work/grid/cluster.toml

twinfs up --dir "$work/grid" --mounts 0 --centres 1 --relays 2 >"$work/up.log" 2>&1 &
grid=$!
trap 'cd /; twinfs unmount "$work/m"; kill $grid; wait; rm -rf "$work"' EXIT
until grep -q ^ready "$work/up.log"; do kill -0 $grid && sleep 0.2; done
for line in "user add ada --home /ada" "user add bob" "group add physics" "group add-member physics ada" "centre add centre" "centre map centre ada 501" "credential issue centre/centre"; do
	# shellcheck disable=SC2086 # a word for each argument
	twinfs $line >/dev/null
done
mkdir "$work/m"
twinfs mount "$work/m" --credential centre --lab-place centre --cache-memory 256MiB 2>"$work/mount.log" &
mounter=$!
until mountpoint -q "$work/m"; do sleep 0.2; done

ada() { setpriv --reuid 501 --regid 501 --clear-groups env -u TWINFS_CONFIG sh -c "cd $work/m/ada; $1"; }
has() { twinfs "$1" --help 2>&1 | grep -q -- "$2"; }

# total adds up a metric of the nodes whose names match.
total() {
	grep -A5 "name = .$1" "$TWINFS_CONFIG" | awk -F"['\"]" '/metrics/ { print $2 "/metrics" }' | xargs curl -s |
		awk -v name="$2" '$1 == name { sum += $2 } END { printf "%.2f", sum }'
}

counts() {
	echo "$(total centre-relay twinfs_relay_fetched_bytes_total) $(total centre-relay twinfs_relay_served_bytes_total)" \
		"$(total centre-relay process_cpu_seconds_total) $(total '.*-store' process_cpu_seconds_total)" \
		"$(awk -v tick="$(getconf CLK_TCK)" '{ print ($14 + $15) / tick }' "/proc/$mounter/stat")"
}

timed() {
	local before
	before="$(counts) $EPOCHREALTIME"
	ada "$2" >/dev/null
	echo "$before $EPOCHREALTIME $(counts)" | awk -v what="$1" '{
		fetched = $8 - $1; served = $9 - $2
		printf "%s: %.2f s", what, $7 - $6
		if (fetched + served > 0) printf "; relays fetched %.1f MB", fetched / 1e6
		if (served > 0) printf ", served %.0f, at %.2f s a GB; stores %.2f, the mount %.2f", served / 1e6, ($10 - $3) / served * 1e9, ($11 - $4) / served * 1e9, ($12 - $5) / served * 1e9
		print ""
	}'
}

rights() {
	python3 - "$work/t" <<-'END'
		import os, random, sys
		left = 100_000
		while left:
		    folder, files = f"{sys.argv[1]}/{left % 37}/{left}", min(int(random.paretovariate(0.9) * 4), 20_000, left)
		    os.makedirs(folder)
		    for n in range(files):
		        open(f"{folder}/{n}", "w").close()
		    left -= files
	END
	ada "twinfs cp -r $work/t t; mkdir few; cd few; seq 100 | xargs touch" >/dev/null 2>&1
	timed "setfacl -R of 100" "setfacl -R -m u:501:rX few"
	if has share --with; then
		for line in "chmod -R o= t" "chgrp -R physics t" "share t --with bob" "share t --with bob" "share t --with group:physics --write" "share t --remove bob" "setfacl -R -b t" "setfacl -R -m u:bob:rX t" "share few --with bob"; do
			timed "$line" "twinfs $line"
		done
	fi
	timed "rm -r" "twinfs rm -r t"
}

epochs() {
	python3 - "$work/set" <<-'END'
		import hashlib, os, random, sys
		left = 2_560 << 20
		while left > 0:
		    data, folder = os.urandom(1 + int(random.lognormvariate(11.5, 1))), f"{sys.argv[1]}/{random.randrange(100)}"
		    os.makedirs(folder, exist_ok=True)
		    with open(f"{folder}/{hashlib.md5(data).hexdigest()}", "wb") as f:
		        f.write(data)
		    left -= len(data)
	END
	ada "twinfs cp -r $work/set set" >/dev/null 2>&1
	rm -r "$work/set"
	sleep 5 # for the smallest to reach the stores
	if has warm --keep; then
		timed pin "twinfs warm --centre set"
	fi
	for epoch in 1 2; do
		timed "epoch $epoch" "find set -type f | shuf | xargs -P32 -n100 md5sum | awk 'index(\$2, \$1) == 0 { exit 1 }'"
	done
}

relay() {
	for file in 400:5 3000:1; do
		head -c "${file%:*}M" /dev/urandom | ada "twinfs cp - large" >/dev/null 2>&1
		timed "first read of ${file%:*} MiB" "cat large"
		timed "${file#*:} more" "for n in \$(seq ${file#*:}); do cat large; done"
	done
}

crowd() {
	local count=${READERS:-48}
	head -c 200M /dev/urandom >"$work/input"
	ada "twinfs cp $work/input input" >/dev/null 2>&1
	chmod -R a+rX "$work/grid" # so that each can use the centre's credential, as a machine's mount would
	# They give way to the relays, which would have machines of their own.
	timed "$count readers" "cd /; seq $count | xargs -P0 -n1 nice -n 19 bash -o pipefail -c 'twinfs --config $TWINFS_CONFIG --credential centre cat /ada/input | cmp - $work/input'"
}

for part; do
	case $part in
	rights) rights ;;
	epochs) epochs ;;
	relay) relay ;;
	crowd) crowd ;;
	*) echo "there is no part $part" >&2 && exit 2 ;;
	esac
done
