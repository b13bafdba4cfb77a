#!/bin/bash
# Runs the simulation on many seeds, and prints how many runs each test had and which of them failed.
#
# Usage: scripts/sweep-simulation.sh random|scripts FIRST_SEED MINUTES
#
# "random" sweeps the tests that draw their faults from the seed, and "scripts" those that only take their timing from it.
# Each core gets a process of its own, which is quicker than one process for all. The logs of failures are kept.
set -euo pipefail
kind=$1 first_seed=$2 minutes=$3
cd "$(dirname "$0")/../internal/testing/sim"

logs=$(mktemp -d)
deadline=$(($(date +%s) + minutes * 60))
echo "commit $(git describe --always --dirty), seeds from $first_seed on, logs in $logs"
go test -c -o "$logs/sim.test" .

# Each line has a test, its batches in a round, and the value of -seeds that makes a batch use at most ten numbers.
random_tests() {
	cat <<-END
		TestSeeds 10 10
		TestSeedsWithMoves 3 30
		TestSeedsWithRepairs 1 200
		TestSeedsWithRelays 1 80
		TestSeedsWithFences 2 80
		TestSeedsWithSlowLinks 1 200
		TestSeedsWithSlowRelays 1 250
		TestSeedsWithStartEvents 1 200
		TestCallTrees 2 50
		TestCallTreesWithMoves 1 100
		TestRandomModels 1 100
		TestRandomModelsWithMoves 1 125
		TestDecisions 1 100
		TestABackupUnderLoadRestoresEveryShipmentOnce 1 1
	END
}

scripts_tests() {
	awk '/^func /{ name = $2; sub(/\(.*/, "", name) } /eachSeed\(/ && name ~ /^Test/ { print name, 1, 1; name = "" }' ./*_test.go
}

# Prints the arguments of run_batch, until the deadline. No two batches of a test share a seed.
batches() {
	for ((round = 0; ; round++)); do
		while read -r test count seeds; do
			for ((i = 0; i < count; i++)); do
				echo "$test $seeds $((first_seed + round * 100 + i * 10))" || return 0
			done
		done < <("${kind}_tests")
	done
}

run_batch() {
	local test=$1 seeds=$2 from=$3
	local log=$logs/$test.$from.log one_run='/[0-9]+(-watching)? \('
	if [ "$(date +%s)" -ge "$deadline" ]; then
		exit 255 # This makes xargs stop.
	fi
	GOMAXPROCS=1 "$logs/sim.test" -test.run "^$test\$" -test.v -test.timeout 30m \
		-first-seed "$from" -seeds "$seeds" -backup-seeds 5 -script-seeds 2 >"$log" 2>&1
	local status=$?
	echo "$test $(grep -cE "^ *--- (PASS|FAIL).*$one_run" "$log")" >>"$logs/counts"
	if [ $status = 0 ]; then
		rm "$log"
	else
		{ grep -E "^ *--- FAIL.*$one_run" "$log" || echo "--- FAIL: $test from seed $from on"; } | tee -a "$logs/failures"
	fi
}

export logs deadline
export -f run_batch
touch "$logs/failures"
batches | xargs -L 1 -P "$(nproc)" bash -c 'run_batch "$@"' - 2>/dev/null || true
rm "$logs/sim.test"
awk '{ runs[$1] += $2; all += $2 } END { for (test in runs) print runs[test], test; print all, "in all" }' "$logs/counts" | sort -k 2
echo "$(wc -l <"$logs/failures") failed"
[ ! -s "$logs/failures" ]
