#!/usr/bin/env bash
# Builds the archives, the Debian packages and their checksums into out/release. `make release` runs it, and tests them.
# The version is the one that Go stamps on the binary: the commit's tag, or a pseudo-version that names the commit.
set -euo pipefail
cd "$(dirname "$0")/.."

targets=${TARGETS:-linux/amd64 linux/arm64 darwin/arm64}
out=out/release
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
rm -rf "$out"
mkdir -p "$out"

GOBIN=$stage go install github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0
cp LICENSE README.md CHANGELOG.md "$stage"
for unit in barge barge-proxy; do
  sed 's|/usr/local/bin/barge|/usr/bin/barge|' "deploy/$unit.service" >"$stage/$unit.service"
done
# With the commit's date on every file, two builds of one commit have the same checksums.
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
export SOURCE_DATE_EPOCH

for target in $targets; do
  os=${target%/*} arch=${target#*/}
  CGO_ENABLED=0 GOOS=$os GOARCH=$arch go build -trimpath -buildvcs=true -o "$stage/barge" ./cmd/barge
  version=$(go version -m "$stage/barge" | awk '$1 == "mod" { print $3 }')
  if [[ $version != v* ]]; then
    echo "Go has stamped the version $version. Build a release in a git clone." >&2
    exit 1
  fi
  tar -C "$stage" --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX --mtime="@$SOURCE_DATE_EPOCH" -czf "$out/barge_${version#v}_${os}_$arch.tar.gz" \
    barge LICENSE README.md CHANGELOG.md
  if [ "$os" = linux ]; then
    VERSION=$version ARCH=$arch STAGE=$stage "$stage/nfpm" package --config deploy/debian/nfpm.yaml --packager deb --target "$out"
  fi
done
cd "$out"
sha256sum barge_* >SHA256SUMS
cat SHA256SUMS
