#!/bin/bash
# Runs five clusters side by side. ../start and ../candidate each have a build named m.
n=$(cat ../n 2>/dev/null || echo 0); echo $((n+1)) > ../n
if [ $((n%2)) = 0 ]; then rate=6000; arms=("candidate A=1" "candidate MR_LAZY=1" "candidate MR_SLACK=2000" "candidate MR_NORMAL=1 MR_SLICE=100" "start A=1");
else rate=10000; arms=("start A=1" "candidate A=1" "candidate MR_LAZY=1" "candidate MR_CACHE=16 MR_HEADROOM=96" "candidate MR_NORMAL=1 MR_SLICE=100"); fi
for i in 0 1 2 3 4; do read -r b e <<<"${arms[i]}"; c=$(( (i+n)%5*6 ))
( env $e timeout 110 ../start/m bench shipments --binary $PWD/../$b/m --cpus $c-$((c+5)) --rate $rate --duration 25s --residents 40000 --json 2>../e$i | jq -c --arg a "${arms[i]}" '[$a,.rate,.costMicroseconds,.refused,.wrong,.meanNode.cpu,(.requests|(.start,.completeJob,.publish,.view)|[.p50Ms,.p99Ms]|map(round))]' > ../o$i ) & done; wait; cat ../o?
