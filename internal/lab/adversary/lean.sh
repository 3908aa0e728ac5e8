#!/usr/bin/env bash
# Builds this package's tests with hashes in place of signatures, which would take most of a
# search's time. No game depends on a signature's bytes, so each plays as it does with real ones.
#
#	internal/lab/adversary/lean.sh BINARY
set -euo pipefail

[ $# -eq 1 ] || { echo "usage: $0 BINARY" >&2; exit 2; }
root=$(cd "$(dirname "$0")/../../.." && pwd)
library='"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"'
standin='ed25519 "github.com/barge-chain/barge/internal/lab/adversary/cheapsig"'
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

replace=
for file in "$root"/chain/*.go; do
	grep -qF "$library" "$file" || continue
	sed "s|$library|$standin|" "$file" >"$scratch/${file##*/}"
	replace+="${replace:+,}\"$file\": \"$scratch/${file##*/}\""
done
echo "{\"Replace\": {$replace}}" >"$scratch/overlay.json"
go -C "$root" test -c -vet=off -overlay "$scratch/overlay.json" -o "$scratch/lean.test" ./internal/lab/adversary
mv "$scratch/lean.test" "$1"
