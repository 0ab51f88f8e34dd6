#!/bin/sh
# Builds the .deb and .rpm packages, in dist/. It needs only Go. GOARCH=arm64 builds for that.
#
#     deploy/package/build.sh [VERSION]
#
# The version is by default the newest in deploy/releases, followed by the commit if there have been changes since.
set -eu
cd "$(dirname "$0")/../.."

read -r VERSION released _ <<END
$(tail -n 1 deploy/releases)
END
if [ $# != 0 ]; then
	VERSION=$1
elif git rev-parse -q --verify HEAD >/dev/null 2>&1 && ! git diff --quiet "$released" -- . ':!deploy/releases' 2>/dev/null; then
	VERSION=$VERSION+$(git log -1 --format=%cd.%h --date=format:%Y%m%d%H%M)
fi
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
