#!/bin/sh
# Builds millrace-v1 to millrace-v4 into a folder. Those are the binaries of the earlier cluster versions, which a
# node runs until its data has been handed over; see docs/upgrades.md. Their sources are in git's history: each is
# its release, with fixes to the hand-over alone.
#
# Usage: build-earlier.sh FOLDER [COMMIT NAME]
#
# Without that history this exits with 3. GOOS, GOARCH and GOFLAGS have their usual meaning.
set -eu
if [ $# = 1 ]; then
	"$0" "$1" 82dadb9dcaa7dc3ecd32d3251e4c7a05ef023751 millrace-v1
	"$0" "$1" b0a95436679d3d79de99ab0c674f49a7120e9fc0 millrace-v2
	"$0" "$1" b0d596c6524c0e5611ddafccb9ede1e969e83f35 millrace-v3
	exec "$0" "$1" 7db3989fbae9204ea48fd599304577333258d2b7 millrace-v4
fi
commit=$2
name=$3

mkdir -p "$1"
target=$(cd "$1" && pwd)/$name$(go env GOEXE)
cd "$(dirname "$0")/.."
if ! git cat-file -e "$commit^{tree}" 2>/dev/null; then
	echo "$name is not built, because git's history is not at hand. Only an upgrade from an earlier cluster version needs it." >&2
	exit 3
fi
source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT
git archive "$commit" | tar -x -C "$source"
CGO_ENABLED=0 go build -C "$source" -trimpath -buildvcs=false -o "$target" \
	-ldflags "-s -X github.com/millrace-io/millrace/internal/platform/version.release=$name-$(printf %.8s "$commit")" ./cmd/millrace
