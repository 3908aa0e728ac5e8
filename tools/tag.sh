#!/usr/bin/env bash
# Tags HEAD as a release, such as `tools/tag.sh v1.0.0`, with chain/ and client/ as modules of their own.
# A program that imports those then requires none of the node's dependencies.
#
# The branch stays one module, since `go install` allows no replace directive. So each tag is a commit beside it:
# chain/VERSION, then client/VERSION, which requires that, and then VERSION, which requires both. Nothing is pushed.
set -euo pipefail

version=${1:-}
[[ $version =~ ^v[01]\.[0-9]+\.[0-9]+(-[0-9A-Za-z.-]+)?$ ]] || { echo "usage: tools/tag.sh v1.MINOR.PATCH" >&2; exit 2; }
checkout=$(git rev-parse --show-toplevel)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

git -c advice.detachedHead=false clone --quiet --shared --config user.name="$(git config user.name)" --config user.email="$(git config user.email)" "$checkout" "$work/clone"
cd "$work/clone"
module=$(go list -m)

# Go finds the new tags in the clone, and keeps them out of the usual cache, since they may never be published.
GOPROXY=file://$(go env GOMODCACHE)/cache/download,$(go env GOPROXY)
PATH=$(go env GOROOT)/bin:$PATH
export GOPROXY GOMODCACHE=$work/cache GOFLAGS=-modcacherw GOPRIVATE=$module GOTOOLCHAIN=local
export GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=url.file://$work/clone.insteadOf GIT_CONFIG_VALUE_0=https://$module

release() { # FOLDER TAG
  go -C "$1" mod tidy
  git add --all
  git commit --quiet --message "Release $2"
  git tag "$2"
}

# The client's tests start nodes, and `go mod tidy` would fetch those for each program that imports it.
git rm --quiet 'client/*_test.go'
for part in chain client; do
  cp go.mod go.sum LICENSE "$part"
  go -C "$part" mod edit -module "$module/$part"
  go mod edit -require "$module/$part@$version"
  release "$part" "$part/$version"
done
release . "$version"

git push --quiet origin "chain/$version" "client/$version" "$version"
echo "To publish it: git push origin chain/$version client/$version $version"
