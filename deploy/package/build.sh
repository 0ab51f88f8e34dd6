#!/bin/sh
# Builds the .deb and .rpm packages, in dist/. It needs only Go. GOARCH=arm64 builds for that.
#
#     deploy/package/build.sh [VERSION]
#
# The version is by default the changelog's newest, followed by the commit if there have been changes since.
set -eu
cd "$(dirname "$0")/../.."

VERSION=${1:-$(sed -n 's/^## \([0-9][^ ]*\) .*/\1/p' CHANGELOG.md | head -n 1)}
if [ $# = 0 ] && git rev-parse -q --verify HEAD >/dev/null 2>&1; then
	released=$(git log --reverse --format=%H -S "## $VERSION " -- CHANGELOG.md | head -n 1)
	git diff --quiet "${released:-HEAD}" || VERSION=$VERSION+$(git log -1 --format=%cd.%h --date=format:%Y%m%d%H%M)
fi
case $VERSION in [0-9]*) ;; *) VERSION=0.0.0$VERSION ;; esac # before the first release
ARCH=$(go env GOARCH)
export VERSION ARCH
unset GOARCH # the tools below run on this machine

rm -rf dist
mkdir -p dist/bin dist/man dist/completion
CGO_ENABLED=0 GOARCH=$ARCH go build -trimpath -o dist/bin/ \
	-ldflags "-X github.com/twinfs/twinfs/internal/net/transport.release=$VERSION" ./cmd/twinfs

go build -tags manual -o dist/describe ./cmd/twinfs
dist/describe manual dist/man
gzip -9n dist/man/*
for shell in bash zsh fish; do
	dist/describe completion $shell >dist/completion/$shell
done
rm dist/describe

for format in deb rpm; do
	go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0 package --config deploy/package/nfpm.yaml --packager $format --target dist/
done
