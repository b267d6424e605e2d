#!/usr/bin/env bash
# Runs MeshBenchmark on a built checkout: bin/testkit network --members 5 -- transport/src/test/scripts/mesh-benchmark.sh udp 4
# Usage: mesh-benchmark.sh tcp|udp [PEER_NAMESPACE_NUMBER]
# With a number, run it under `bin/testkit network`; without one, it uses loopback.
set -euo pipefail
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../../../../bin/common.sh"

directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
command=("$JAVA_HOME/bin/java" "@$ROOT/conf/common.jvm.options" "@$ROOT/conf/node.jvm.options"
  -cp "$ROOT/transport/target/test-classes:$ROOT/format/target/test-classes:$ROOT/cli/target/lib/*"
  org.balvane.auditlog.transport.mesh.MeshBenchmark)

hosts=(127.0.0.1 127.0.0.1) node_prefix=(env) peer_prefix=(env)
if (($# > 1)); then
  hosts=(198.18.0.1 "198.18.0.$(($2 + 1))") node_prefix=(ip netns exec member-0) peer_prefix=(ip netns exec "member-$2")
fi

"${command[@]}" create "$directory" "${hosts[@]}" 22000
start_seconds=$(date +%s)
"${peer_prefix[@]}" "${command[@]}" peers "$directory" "$1" "$start_seconds" &
"${node_prefix[@]}" "${command[@]}" node "$directory" "$1" "$start_seconds"
wait
