#!/usr/bin/env bash
# Shows that the simulator can fail. Each patch in testdata/planted is a bug: it
# is applied to a scratch copy of the code, where the seeds must then find it.
# A patch with a line "Test: NAME" must be found by that test instead. The patches
# in the model checker's testdata are tried likewise, each with one search of its short run, and so are the adversary's and the mesh's.
# A line "Seed: N" names a seed that has caught the bug, which is tried before the search. It is tried with
# many timings of the network, since any change to the node's own timing gives a seed another path.
#
#	internal/lab/sim/planted.sh [PATCH...]
set -euo pipefail

root=$(cd "$(dirname "$0")/../../.." && pwd)
[ $# -gt 0 ] || set -- "$root"/internal/lab/sim/testdata/planted/*.patch
if [ $# -gt 1 ]; then
	# The copies share what is compiled here. Otherwise each of the first few would compile the libraries for itself.
	go -C "$root" test -c -trimpath -vet=off -o /dev/null ./internal/lab/sim
	results=$(printf '%s\0' "$@" | xargs -0 -n 1 -P $(($(nproc) / 4 + 1)) "$0") && status=0 || status=1
	sort <<<"$results"
	failed=$(grep -cE 'MISSED|NOT TRIED' <<<"$results") || true
	echo "$(($# - failed)) passed, $failed failed"
	exit $status
fi
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

# try prints how a bug was caught, or why it was not.
try() {
	local test seed hint package=./internal/lab/sim flags=(-seeds 20000 -failures 1)
	[[ $(realpath "$1") != */lab/checker/testdata/* ]] || package=./internal/lab/checker flags=(-size short)
	[[ $(realpath "$1") != */lab/adversary/testdata/* ]] || package=./internal/lab/adversary flags=(-seeds 1)
	[[ $(realpath "$1") != */lab/mesh/testdata/* ]] || package=./internal/lab/mesh flags=()
	test=$(sed -n 's/^Test: //p' "$1")
	mkdir "$scratch/code"
	cp -R "$root"/{go.mod,go.sum,chain,internal} "$scratch/code"
	if ! patch --batch --forward --silent -p1 -d "$scratch/code" <"$1" >&2; then
		echo "NOT TRIED: the patch no longer applies; make the same mistake in today's code"
		return 1
	fi
	if ! go -C "$scratch/code" test -c -trimpath -vet=off -o ../planted.test "$package"; then
		echo "NOT TRIED: the patched code does not build"
		return 1
	fi
	hint=$(sed -n 's/^Seed: //p' "$1")
	passes() { (cd "$scratch/code/$package" && "$scratch/planted.test" -test.run "^${test:-TestSeeds}\$" "$@") >"$scratch/log" 2>&1; }
	if { [ -z "$hint" ] || passes -from "$hint" -seeds 1 -timings 128 -failures 1; } && passes "${flags[@]}"; then
		echo "MISSED"
		return 1
	fi
	# A crash of the test itself proves nothing, so it must have said what it found.
	grep -q -- '^--- FAIL' "$scratch/log" && ! grep -q '^panic:' "$scratch/log" || { cat "$scratch/log" >&2; echo "NOT TRIED: the run failed without saying what it found"; return 1; }
	if [ "$package" = ./internal/lab/checker ]; then
		# The short run itself shows that the search passes without the patch.
		grep -m 1 -o '[a-z][a-z ]* is broken.*' "$scratch/log" || { cat "$scratch/log" >&2; echo "NOT TRIED: the run failed without saying what it found"; return 1; }
		return
	fi
	if [ "$package" = ./internal/lab/adversary ]; then
		# Its own tests show that this one passes without the patch.
		grep -m 1 -o '[0-9]* honest rounds.*' "$scratch/log" || { cat "$scratch/log" >&2; echo "NOT TRIED: the run failed without saying what it found"; return 1; }
		return
	fi
	if [ "$package" = ./internal/lab/mesh ]; then
		# Likewise. A test that says what it found ends with that.
		grep -o '_test.go:[0-9]*: .*' "$scratch/log" | tail -n 1 | cut -d ' ' -f 2- | cut -c 1-160
		return
	fi
	go -C "$root" test -c -trimpath -vet=off -o "$scratch/sound.test" "$package"
	seed=$(sed -nE '/: seed [0-9]+: /{s/.*: seed ([0-9]+): .*/\1/p;q;}' "$scratch/log")
	if ! "$scratch/sound.test" -test.run "^${test:-TestSeeds}\$" -from "${seed:-1}" -seeds 1 >/dev/null; then
		echo "NOT TRIED: ${test:-seed $seed} fails without the patch too"
		return 1
	fi
	awk '/\.go:[0-9]+: /{ sub(/^[^ ]* *[^ ]+ /, ""); if (!first) first = $0 } /BROKEN/ && first ~ /:$/ { $1 = ""; first = first $0 }
		END { print substr(first, 1, 160) }' "$scratch/log"
}

result=$(try "$1") && status=0 || status=1
printf '%-36s %s\n' "$(basename "$1" .patch)" "$result"
exit $status
