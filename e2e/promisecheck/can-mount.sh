#!/bin/sh
# Succeeds if this machine lets -power mount its ext4 images.
dir=$(mktemp -d) || exit
trap 'rm -r "$dir"' EXIT
exec >/dev/null 2>&1
mkdir "$dir/disk" && truncate -s 16M "$dir/image" && mkfs.ext4 -q "$dir/image" && unshare -m mount -o loop "$dir/image" "$dir/disk"
