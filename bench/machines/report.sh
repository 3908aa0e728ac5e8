#!/usr/bin/env bash
# Reports on every run below some folders, and pools the runs that differ only in their seeds. See README.md.
set -uo pipefail
if (($# < 3)); then
	echo "usage: report.sh PROGRAM REPORTS FOLDER..." >&2
	exit 2
fi
program=$1 reports=$2
shift 2

declare -A runs pools # The folders of each, a line for each machine.
declare -A seen       # A record may have been collected twice.
while read -r record folder; do
	run=${folder##*/}
	[ -z "${seen[$run/$record]:-}" ] || continue
	seen[$run/$record]=yes runs[$run]+=$folder$'\n' pools[${run%-*-*}]+=$folder$'\n'
done < <(find "$@" -name '*.record.json.gz' -printf '%f %h\n')

for run in "${!runs[@]}"; do
	mapfile -t folders <<<"${runs[$run]%$'\n'}"
	"$program" bench report "${folders[@]}" --out "$reports/$run" >/dev/null 2>&1 & # The pool shows its failures.
done
failed=0
mkdir -p "$reports"
for pool in $(printf '%s\n' "${!pools[@]}" | sort); do
	mapfile -t folders <<<"${pools[$pool]%$'\n'}"
	printf '\n== %s\n' "$pool"
	"$program" bench pool "${folders[@]}" 2>&1 | tee "$reports/$pool.txt" || failed=1
done
wait
exit $failed
