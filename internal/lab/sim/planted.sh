#!/usr/bin/env bash
# Shows that the simulator can fail. Each patch in testdata/planted is a bug: it
# is applied to a scratch copy of the code, where the seeds must then find it.
# A patch with a line "Test: NAME" must be found by that test instead.
#
#	internal/lab/sim/planted.sh [PATCH...]
set -euo pipefail

root=$(cd "$(dirname "$0")/../../.." && pwd)
[ $# -gt 0 ] || set -- "$root"/internal/lab/sim/testdata/planted/*.patch
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

go -C "$root" test -c -trimpath -vet=off -o "$scratch/sound.test" ./internal/lab/sim

# try prints how a bug was caught, or why it was not.
try() {
	local test seed
	test=$(sed -n 's/^Test: //p' "$1")
	rm -rf "$scratch/code" && mkdir "$scratch/code"
	cp -R "$root"/{go.mod,go.sum,chain,internal} "$scratch/code"
	if ! patch --batch --forward --silent -p1 -d "$scratch/code" <"$1" >&2; then
		echo "NOT TRIED: the patch no longer applies; make the same mistake in today's code"
		return 1
	fi
	if ! go -C "$scratch/code" test -c -trimpath -vet=off -o ../sim.test ./internal/lab/sim; then
		echo "NOT TRIED: the patched code does not build"
		return 1
	fi
	if "$scratch/sim.test" -test.run "^${test:-TestSeeds}\$" -seeds 20000 -failures 1 >"$scratch/log" 2>&1; then
		echo "MISSED"
		return 1
	fi
	# A crash of the test itself proves nothing, so it must have said what it found.
	grep -q -- '^--- FAIL' "$scratch/log" && ! grep -q '^panic:' "$scratch/log" || { cat "$scratch/log"; return 1; }
	seed=$(sed -nE '/: seed [0-9]+: /{s/.*: seed ([0-9]+): .*/\1/p;q;}' "$scratch/log")
	if ! "$scratch/sound.test" -test.run "^${test:-TestSeeds}\$" -from "${seed:-1}" -seeds 1 >/dev/null; then
		echo "NOT TRIED: ${test:-seed $seed} fails without the patch too"
		return 1
	fi
	awk '/\.go:[0-9]+: /{ sub(/^[^ ]* *[^ ]+ /, ""); if (!first) first = $0 } /BROKEN/ && first ~ /:$/ { $1 = ""; first = first $0 }
		END { print substr(first, 1, 160) }' "$scratch/log"
}

failed=0
for bug; do
	printf '%-34s' "$(basename "$bug" .patch)"
	try "$bug" || failed=$((failed + 1))
done
echo "$(($# - failed)) passed, $failed failed"
[ "$failed" -eq 0 ]
