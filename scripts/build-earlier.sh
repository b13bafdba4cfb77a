#!/bin/sh
# Builds millrace-v1 into a folder. That is the binary of cluster version 1, which a node runs until its
# data has been handed over; see docs/upgrades.md. Its source is in git's history.
#
# Usage: build-earlier.sh FOLDER [COMMIT NAME]
#
# Without that history this exits with 3. GOOS, GOARCH and GOFLAGS have their usual meaning.
set -eu
commit=${2:-b3bf8c92a583739d184d47985873a47dbdf56bf0}
name=${3:-millrace-v1}

mkdir -p "$1"
target=$(cd "$1" && pwd)/$name$(go env GOEXE)
cd "$(dirname "$0")/.."
if ! git cat-file -e "$commit^{tree}" 2>/dev/null; then
	echo "$name is not built, because git's history is not at hand. Only an upgrade from cluster version 1 needs it." >&2
	exit 3
fi
source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT
git archive "$commit" | tar -x -C "$source"
CGO_ENABLED=0 go build -C "$source" -trimpath -buildvcs=false -o "$target" \
	-ldflags "-X github.com/millrace-io/millrace/internal/platform/version.release=$name-$(printf %.8s "$commit")" ./cmd/millrace
