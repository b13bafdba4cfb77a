#!/bin/bash
# Makes the runs that `make test-promises` lacks, one after another, and fails at the end if any has failed.
# It runs in the repository's root, and keeps the folder of each run that fails or has a note.
set -u
failed=0

check() {
	local namespace=()
	if [[ " $* " == *" -power "* ]]; then
		e2e/promisecheck/can-mount.sh || { echo "This machine does not let a test mount a disk image. Left out: $*"; return; }
		namespace=(unshare -m)
	fi
	if ! "${namespace[@]}" bin/promisecheck -bin "$PWD/bin/millrace" -nodes 3 -procs 1 -node-flags '--cores 1 --memory 512MiB' \
		-duration 15s -rate 3 -story-rate 5 -ballast 0 -ops none "$@"; then
		echo "FAILED: $*"
		failed=1
	fi
}

scenario() { check -stories none -scenario "$@"; }

check -seed 771101 -duration 150s -nodes 5 -procs 2 -grow 1 -faults all -ops index,grow,backup,index,drain,grow,roll -rate 6 -story-rate 12 -audit 6 -ballast 5 -points -plant
check -seed 12 -duration 30s -faults plain -rate 1 -story-rate 2 -stories relay,circle,hub,mirror,triplets
check -seed 16 -duration 60s -faults plain -hold 0.5 -story-rate 8 -plant \
	-stories aged,anonymous,beats,bulk,callee,compare,document,fan,forged,hold-tree,limited,model,ranked,ranks,renewed,secret,shared,shuffled,spread,succession
check -seed 17 -duration 60s -faults plain -hold 0.5 -nodes 4 -node-flags '--cores 1 --memory 512MiB --arbiter also'
check -seed 13 -duration 70s -faults plain -stories none -audit 2 -short-window
check -seed 14 -faults plain -stories none -python .clients/python/bin/python
check -seed 15 -faults plain -stories none -node-sdk .clients/typescript
check -mixed 100 -rate 20 -duration 10s

scenario recover-calls:100:1 -rate 0
scenario recover-catalog:3000 -rate 0
scenario recover-orphans:100 -rate 0 -nodes 6
scenario roles -tokens
scenario kept-ids -rate 0 -node-flags '--cores 1 --memory 512MiB --dedup-window 60s'
scenario elections -power
scenario hung-disk -power
scenario dead-disk -power
scenario full-disk:2 -power
scenario ready
scenario overdue:2:1 -rate 0
scenario echo:1
scenario new-name:3 -nodes 6 -duration 9s
scenario fenced-return -duration 22s
scenario two-torn
scenario put-back
scenario blank
scenario clock-jump
scenario clock-heirloom
scenario clocks
scenario unreached
scenario deadline:50:1 -nodes 6
scenario outage -duration 5s
scenario deaf-stutter:700 -duration 5s
scenario far-stutter -duration 5s
scenario far-return -duration 60s
scenario far
exit $failed
