#!/bin/bash
# Divides a node's CPU profiles among its parts, and prints each one's share. The arguments are files or URLs for `go tool pprof`.
# A sample belongs to the innermost function on its stack that one of the parts claims.
set -euo pipefail

go tool pprof -traces -unit ms "$@" | awk '
	function claim(part) { parts[part] += ms; ms = 0 }
	/^-----/ { claim("other") }
	$1 ~ /^[0-9.]+ms$/ { ms = $1 + 0; total += ms }
	/runtime\.(mallocgc|gcBgMark|bgsweep|gcAssist|bgscavenge|newstack)/ { claim("allocating") }
	/internal\/node\.(touch|steerHeap)/ { claim("touching") }
	/internal\/(frontend|transport\/router|cluster\/dispatch)/ { claim("routing") }
	/internal\/gateway|grpc|net\/http/ { claim("gateway") }
	/internal\/process/ { claim("interpreter") }
	/internal\/(storage\/store|view)|pebble/ && !/vfs/ { claim("stores") }
	/internal\/shard/ { claim("shard") }
	/internal\/(raft|transport|flow|admission)|etcd/ { claim("replication") }
	END { for (part in parts) printf "%s %.1f%%\n", part, 100 * parts[part] / total }' | sort
