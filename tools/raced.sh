#!/usr/bin/env bash
# Writes a go.mod, for `go test -race -modfile`, whose Pebble leaves out two things that check nothing
# and take most of a raced test's time. All of Pebble's own assertions stay. See journal/lanes.md.
#
#	tools/raced.sh FOLDER
set -euo pipefail

[ $# -eq 1 ] || { echo "usage: $0 FOLDER" >&2; exit 2; }
folder=$(realpath -m "$1")
cd "$(dirname "$0")/.."
pebble=github.com/cockroachdb/pebble/v2
go mod download $pebble
original=$(go list -m -f '{{.Dir}}' $pebble)
rm -rf "$folder/pebble"
mkdir -p "$folder"
cp -rs --no-preserve=mode "$original" "$folder/pebble"

# edit FILE SCRIPT replaces the link to a file by what sed makes of it.
edit() {
	sed -i "$2" "$folder/pebble/$1"
	! cmp -s "$original/$1" "$folder/pebble/$1" || { echo "$0: Pebble's $1 has changed" >&2; exit 1; }
}
# For each read it prints a stack, under one lock for the whole process. A leaked iterator is still an error without that.
edit file_cache.go 's|stack := debug.Stack()|stack, _ := []byte("(run without -modfile for its stack)"), debug.Stack|'
# Its disk in memory grows a file one byte at a time.
edit vfs/mem_fs.go 's|append(f.n.mu.data, 0)|append(f.n.mu.data, make([]byte, int(ofs)+len(p)-len(f.n.mu.data))...)|'

cp go.sum "$folder"
go mod edit -print -replace "$pebble=$folder/pebble" >"$folder/go.mod"
