#!/bin/bash
# One machine's part in a run on separate machines. Cutting links and power is left to whatever manages them.
# It needs twinfs and twinfs-test on the PATH, and TWINFS_CONFIG to name the cluster.toml of "twinfs init", beside
# all the credentials. Logs go to the current folder, and mounts under TMPDIR.
#
#	machine.sh serve HOST           start the nodes that the configuration places on HOST
#	machine.sh mount COUNT SITE...  start mounts, which prefer these sites in turn
#	machine.sh job NAME COUNT ARG...  save through that many of them; the arguments are for "twinfs-test bench rank"
#	machine.sh verify NAME SITE     read that job's files back through a new mount
#	machine.sh record NAME TIME     record every call of eight mounts, for a time such as 90s
#	machine.sh judge NAME SITE AT   judge that record, excusing only single-site marks from AT, in seconds since 1970
set -euo pipefail
mounts=${TMPDIR:-/tmp}/twinfs-mounts

# finish waits for some processes, and fails if any of them did.
finish() {
	local pid failed=0
	for pid; do wait "$pid" || failed=1; done
	return $failed
}

start_mount() {
	mkdir -p "$mounts/$1"
	echo "$2" >"$mounts/$1.site"
	twinfs mount "$mounts/$1" --site "$2" --cache-memory 128MiB >>mounts.txt 2>&1 &
	until mountpoint -q "$mounts/$1"; do
		kill -0 $!
		sleep 0.05
	done
}

do_serve() {
	local name role
	awk -F "[\"']" -v host="$1:" '/^ *name *=/ { name = $2 } /^ *address *=/ && index($2, host) == 1 { print name }' "$TWINFS_CONFIG" |
		while read -r name; do
			role=${name##*-}
			role=${role%%[0-9]*}
			if [ "$role" = witness ]; then set --; else set -- "$name"; fi
			twinfs "$role" "$@" </dev/null >>nodes.txt 2>&1 &
		done
}

do_mount() {
	local i sites=("${@:2}")
	for i in $(seq "$1"); do start_mount "$i" "${sites[i % ${#sites[@]}]}"; done
}

do_job() {
	local i ranks=()
	mkdir -p "$mounts/1/$1"
	for i in $(seq "$2"); do
		twinfs-test bench rank "$mounts/$i/$1" "$1-$i.log" "${@:3}" >>"$1.txt" 2>&1 &
		ranks+=($!)
	done
	finish "${ranks[@]}" || true # the sum says what failed
	twinfs-test bench sum "$1"-*.log
}

do_verify() {
	start_mount "reader-$1" "$2"
	twinfs-test bench verify "$mounts/reader-$1/$1" --workers 64 "$1"-*.log
}

do_record() {
	local i recorders=()
	mkdir -p "$mounts/1/trial-$1"
	for i in $(seq 8); do
		twinfs-test check record "$mounts/$i/trial-$1" --name "m$i" --site "$(<"$mounts/$i.site")" --workers 2 --for "$2" --out "$1-$i.jsonl" >>"$1.txt" 2>&1 &
		recorders+=($!)
	done
	finish "${recorders[@]}"
}

do_judge() {
	start_mount "auditor-$1" "$2"
	printf '{"version":3}\n{"episode":{"fault":"site","start":%d000000000,"end":%d,"single_site":true}}\n' "$3" $((1 << 62)) >"faults-$1.jsonl"
	twinfs-test check audit "$mounts/auditor-$1/trial-$1" --site "$2" --out "audit-$1.jsonl" "$1"-*.jsonl
	twinfs-test check judge --pauses "faults-$1.jsonl" "$1"-*.jsonl "audit-$1.jsonl"
}

case ${1:-} in
serve | mount | job | verify | record | judge) "do_$1" "${@:2}" ;;
*)
	sed -n 's/^#\t//p' "$0" >&2
	exit 2
	;;
esac
