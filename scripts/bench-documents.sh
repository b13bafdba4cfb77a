#!/usr/bin/env bash
# Uploads files to three nodes and an S3 server with Camunda's Java client while nodes are killed, and then reads and deletes them.
# Needs Linux, curl, and `make build .clients/versitygw .clients/java/built`.
set -euo pipefail
FILES=${FILES:-1000} BYTES=${BYTES:-5000000} PORT=${PORT:-19100} MILLRACE=${MILLRACE:-bin/millrace}
dir=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$dir"' EXIT
mkdir -p "$dir/s3/documents"
export AWS_ENDPOINT_URL=http://127.0.0.1:$PORT AWS_REGION=us-east-1 AWS_ACCESS_KEY_ID=bench AWS_SECRET_ACCESS_KEY=bench-secret
.clients/versitygw --access bench --secret bench-secret --port "127.0.0.1:$PORT" --quiet posix "$dir/s3" >"$dir/s3.log" 2>&1 &

pids=()
start() {
	"$MILLRACE" node --data "$dir/node-$1" --machine "node-$1" --cores 1 --memory 1GiB --expect 3 --max-document 1GiB --documents s3://documents/kept \
		--listen "127.0.0.1:$((PORT + 10 + $1))" --grpc-listen "127.0.0.1:$((PORT + 20 + $1))" --peer-listen "127.0.0.1:$((PORT + 30 + $1))" \
		--join "127.0.0.1:$((PORT + 31)),127.0.0.1:$((PORT + 32)),127.0.0.1:$((PORT + 33))" >>"$dir/node-$1.log" 2>&1 &
	pids[$1]=$!
}
ready() { until curl -fso /dev/null "http://127.0.0.1:$((PORT + 10 + $1))/readyz"; do sleep 0.2; done; }
report() {
	for n in 1 2 3; do
		echo "node $n: peak $(awk '/VmHWM/ {print $2}' "/proc/${pids[n]}/status") KiB in memory, $(tar -c -C "$dir" "node-$n" 2>/dev/null | tr -d '\0' | wc -c) bytes on disk that are not zero"
	done
	echo "$(find "$dir/s3/documents" -path '*/kept/*' -type f | wc -l) objects"
}

for n in 1 2 3; do start $n; done
for n in 1 2 3; do ready $n; done
report
java -cp '.clients/java/*' scripts/Uploads.java "$FILES" "$BYTES" http://127.0.0.1:{$((PORT + 11)),$((PORT + 12)),$((PORT + 13))} >"$dir/out" &
load=$!
kills=0
while sleep 8 && kill -0 $load 2>/dev/null && ! grep -q uploaded "$dir/out"; do
	n=$((kills++ % 3 + 1))
	kill -9 "${pids[n]}"
	wait "${pids[n]}" 2>/dev/null || true
	sleep 1
	start $n
	ready $n
done
echo "$kills kills"
wait $load
cat "$dir/out"
sleep 12
report
