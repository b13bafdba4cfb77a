#!/bin/sh
# Writes the embedded time zone rules from a wheel of Python's tzdata, which `pip download tzdata` fetches.
set -eu
target=$(cd "$(dirname "$0")/.." && pwd)/internal/model/feel/zoneinfo.zip
unpacked=$(mktemp -d)
trap 'rm -rf "$unpacked"' EXIT
unzip -q "$1" -d "$unpacked"
cd "$unpacked/tzdata/zoneinfo"
rm "$target"
LC_ALL=C sort ../zones | zip -q -0 -X "$target" -@
