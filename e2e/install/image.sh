#!/bin/bash
# Builds the Dockerfile with podman, runs a node from the image, kills it, and takes a backup.
# GO_IMAGE names another image to build in, and PODMAN_BUILD_FLAGS adds flags to the build.
set -euo pipefail
. e2e/install/node.sh
# The other runtime, crun, does not run on a machine that mixes both versions of cgroups.
podman() { command podman --runtime runc "$@"; }
name=millrace-test-$$
port=${PORT:-18080}
trap 'podman rm --force --volumes --time 0 $name >/dev/null; podman rmi --force $name >/dev/null' EXIT

podman build --quiet --network host --tag $name --build-arg VERSION=tested ${GO_IMAGE:+--build-arg GO_IMAGE="$GO_IMAGE"} ${PODMAN_BUILD_FLAGS:-} .
# By default podman asks for higher limits than a confined machine allows.
files=$(ulimit -Hn)
podman run --detach --name $name --network host --ulimit "nofile=$files:$files" --ulimit nproc=1024:1024 --read-only --cap-drop ALL $name node --data=/data/node --backup-dir=/data/backups \
  --listen="127.0.0.1:$port" --grpc-listen="127.0.0.1:$((port + 1))" --peer-listen="127.0.0.1:$((port + 2))"
client() { bin/millrace "$@" --address "127.0.0.1:$port"; }
exercise podman restart --time 0 $name
client status | grep tested
