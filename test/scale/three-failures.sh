#!/bin/bash
# One of the brief's three failures, on a grid of processes on this machine. It needs root, FUSE and an idle machine.
#
#	three-failures.sh FOLDER-OF-PROGRAMS burst|storm|return [STORES MOUNTS]
#
# Each site has 60 stores and 40 mounts by default. 244 and 256 make a grid of 1,005 nodes, which share the same work.
# Eight mounts record every call beside the job. The judge excuses only the single-site mark, and that
# only from the fault on. At the end the job's files are read back from one site alone.
set -eu
PATH=$(realpath "$1"):$PATH
failure=$2 stores=${3:-60} mounts=${4:-40}
writers=$((mounts - 4)) # at each site
work=$(mktemp -d)
cd "$work"
export TWINFS_CONFIG=$work/grid/cluster.toml

twinfs up --dir grid --stores "$stores" --mounts "$mounts" >up.log 2>&1 &
up=$!
trap 'kill $up || cat up.log; wait; [ -e passed ] && rm -rf --one-file-system "$work" || echo "FAILED; see $work"' EXIT

await() {
	for _ in $(seq 600); do
		"$@" && return
		kill -0 $up
		sleep 1
	done
	return 1
}
status_has() { twinfs status --json | grep -q "$1"; }
caught_up() { status_has '"mode":"two-site".*"single_site_files":0,'; }

# job saves files through the mounts that do not record, at each site in $1. The other arguments are for "bench rank".
job() {
	local sites=$1
	shift
	for site in $sites; do
		for i in $(seq 5 "$mounts"); do
			twinfs-test bench rank "grid/mnt/$site-$i/job" "rank-$site-$i-$SECONDS.log" "$@" >>job.out 2>&1 &
			ranks+=($!)
		done
	done
}
finish() { for pid; do wait "$pid" || failed=1; done; }

# strike kills or wipes a site's servers.
strike() {
	echo "{\"version\":3}
{\"episode\":{\"fault\":\"$failure\",\"start\":$(date +%s%N),\"end\":$((1 << 62)),\"single_site\":true}}" >faults.jsonl
	twinfs lab "$@"
}

await grep -q '^ready' up.log
status_has '"lease_site":"northgate"'
mkdir grid/mnt/northgate/{job,trial}
ranks=() recorders=() failed=0
for mount in {northgate,southmere}{,-2,-3,-4}; do
	twinfs-test check record "grid/mnt/$mount/trial" --name "$mount" --site "${mount%-*}" --workers 2 --for 90s --out "calls-$mount.jsonl" >>record.out 2>&1 &
	recorders+=($!)
done

case $failure in
burst) # 200,000 small files, during which the primary's site dies
	job "northgate southmere" --files $((100800 / writers)) --size 4KiB --limit 10m
	sleep 10
	strike kill northgate
	;;
storm) # more than the link can carry, during which the writers' site loses its disks
	twinfs lab link --mbit 1000
	job northgate --workers 4 --least-size 4MiB --size 32MiB --files $(((360 + writers - 1) / writers)) --limit 10m
	sleep 30
	strike wipe northgate
	;;
return) # a site comes back under load, and must then have everything by itself
	strike kill northgate
	job "northgate southmere" --files $((54000 / writers)) --size 32KiB --limit 10m
	finish "${ranks[@]}"
	ranks=()
	job "northgate southmere" --rate $(((360 + writers - 1) / writers)) --size 32KiB --limit 60s
	twinfs lab start northgate
	began=$SECONDS
	await caught_up
	echo "caught up after $((SECONDS - began)) s"
	;;
*) exit 2 ;;
esac
finish "${ranks[@]}" "${recorders[@]}"

reader=southmere
if [ "$failure" = return ]; then
	await caught_up
	twinfs lab kill southmere
	reader=northgate
fi
await status_has '"mode":"single-site"'
twinfs-test bench sum rank-*.log || failed=1
twinfs-test bench verify "grid/mnt/$reader/job" --workers 64 rank-*.log || failed=1
twinfs-test check audit "grid/mnt/$reader/trial" --site $reader --out audit.jsonl calls-*.jsonl
twinfs-test check judge faults.jsonl calls-*.jsonl audit.jsonl
twinfs status --json | grep -o '"epoch":[0-9]*' | head -n 1
[ $failed = 0 ]
touch passed
