#!/usr/bin/env bash
# Adds a build of barge to a kit, with a network of each pace. See README.md.
set -euo pipefail
if (($# < 6)); then
	echo "usage: prepare.sh KIT BUILD PROGRAM LAYOUT HOSTS VALIDATORS [flags of 'barge init']" >&2
	exit 2
fi
kit=$1 build=$2 program=$3 layout=$4 hosts=$5 validators=$6
shift 6
if [[ $build$layout = *[-:]* ]]; then
	echo "the names of a build and a layout may hold neither - nor :" >&2
	exit 2
fi

mkdir -p "$kit/bins" "$kit/nets"
cmp -s "$program" "$kit/bins/$build" || install "$program" "$kit/bins/$build"
# The last build that can cut links makes the load and the reports for all, so that they are measured alike.
if [[ $("$program" bench --help 2>&1) = *--cut* ]]; then
	echo "$build" >"$kit/nets/driver"
fi

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
# CometBFT has one pace.
paces=steady choice=()
[[ $("$program" init --help) != *--pace* ]] || paces='steady eager'
for pace in $paces; do
	[ "$paces" = steady ] || choice=(--pace "$pace")
	"$program" init --dir "$scratch/net" --hosts "$hosts" --open-posts --validators "$validators" \
		--followers $(($(grep -c '^[^#]' "$hosts") - validators)) "${choice[@]}" "$@" >/dev/null
	tar -C "$scratch" -c net | xz -1 >"$kit/nets/$build-$layout-$pace.txz"
	rm -r "$scratch/net"
done
