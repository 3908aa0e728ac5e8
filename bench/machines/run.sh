#!/usr/bin/env bash
# Plays this machine's share of some jobs, one after another. Every machine runs it with the same
# KIT, LAYOUT, TIME and jobs, and so keeps one timetable without a word to the others. See README.md.
set -uo pipefail
if (($# < 7)); then
	echo "usage: run.sh KIT LAYOUT HOST TIME WORK RESULTS JOB..." >&2
	exit 2
fi
kit=$(realpath "$1") layout=$2 host=$3 time=$4 work=$5 results=$6
shift 6
# shellcheck source=jobs.sh
. "$(dirname "$0")/jobs.sh"
net=$work/net allowed=/proc/sys/net/ipv4/tcp_allowed_congestion_control

sleep_until() { while ((EPOCHSECONDS < $1)); do sleep 0.1; done; }

# Jobs share a genesis and keys. A validator that found an earlier job's mark would wait for that job's blocks.
RUNTIME_DIRECTORY=$(mktemp -dp /dev/shm)
export RUNTIME_DIRECTORY
trap 'rm -rf "$RUNTIME_DIRECTORY"' EXIT

unpack() { rm -rf "$net" "${RUNTIME_DIRECTORY:?}"/* && tar -C "$work" -xJf "$kit/nets/$build-$layout-$pace.txz"; }

# without_bbr makes the nodes run as they do on a stock Linux, where only root may choose BBR.
without_bbr() {
	printf '#!/bin/sh\nexec setpriv --bounding-set -net_admin --inh-caps -net_admin "%s" "$@"\n' "$nodes" >"$net/without-bbr"
	nodes=$net/without-bbr
	chmod +x "$nodes" && echo reno cubic >$allowed
}

play() {
	local nodes=$kit/bins/$build driver signed=--signed usage before
	local start=$((time + setup))
	local out=$results/$build-$scenario-$layout-${seconds}s-$seed-$start
	usage=$("$nodes" bench --help 2>&1)
	driver=$kit/bins/$(<"$kit/nets/driver")
	[[ $usage = *--signed* ]] || signed=''
	before=$(<$allowed)
	[ -z "$cubic_alone" ] || without_bbr || return
	mkdir -p "$out"
	sleep_until "$time"
	# shellcheck disable=SC2086 # The flags are lists of words.
	timeout -k 1 $((time + takes - 1 - EPOCHSECONDS)) "$driver" bench --dir "$net" --binary "$nodes" --host "$host" \
		--seed "$seed" --start-at $start --duration "${seconds}s" --drain "${drain}s" --out "$out" $signed $flags ${EXTRA:-} >"$out/bench.txt" 2>&1 ||
		{ echo "$job: $(tail -1 "$out/bench.txt" | cut -c1-100)" && failed=1; }
	[ -z "$cubic_alone" ] || echo "$before" >$allowed
	[[ $flags != *@(cut|loss)* ]] || nft delete table ip barge 2>/dev/null # A run that timed out leaves its rules.
	tail -qn 300 "$net"/logs/*.log | gzip >"$out/log.gz"
}

# A mistake in the last job must not show only when its turn has come.
validators=0 followers=0 failed=0
for job; do
	parse_job "$job" || exit
	[ -f "$kit/nets/$build-$layout-$pace.txz" ] || { echo "prepare $build for the layout $layout first" && exit 2; }
done
for job; do
	parse_job "$job" && unpack || exit
	validators=$(grep -c '"role": "validator"' "$net/network.json") followers=$(grep -c '"role": "follower"' "$net/network.json")
	parse_job "$job"
	if grep -qF "\"p2p\": \"$host:" "$net/network.json"; then
		play || failed=1
	fi
	time=$((time + takes))
done
rm -rf "$net"
exit $failed
