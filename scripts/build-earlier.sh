#!/bin/sh
# Builds millrace-v1 to millrace-v4 into a folder. Those are the binaries of the earlier cluster versions, which a
# node runs until its data has been handed over; see docs/upgrades.md. Their sources are in git's history: each is
# its release, with fixes to the hand-over and to crashes, which leave its rules as they are.
#
# Usage: build-earlier.sh FOLDER [COMMIT NAME]
#
# Without that history this exits with 3. GOOS, GOARCH and GOFLAGS have their usual meaning.
set -eu
if [ $# = 1 ]; then
	# The first puts the libraries into Go's cache, and the others then build side by side.
	"$0" "$1" 29e189dce82980cd8b5fa4581076d3b0325058ac millrace-v4
	exec xargs -n 2 -P 3 "$0" "$1" <<-END
		d213cb1031137f97c36628355de8599023340413 millrace-v1
		08d4450cecb021375962af723cdb66bc15724d2c millrace-v2
		02d629567b2f3563c89ce8415192f034bacbd7c1 millrace-v3
	END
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
