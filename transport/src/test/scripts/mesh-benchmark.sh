#!/usr/bin/env bash
# Runs MeshBenchmark on a built checkout and prints the mean of each figure over the nodes.
# Usage: mesh-benchmark.sh tcp|udp loopback|namespaces MEMBER_COUNT [BASE_PORT]; see docs/transport.md.
set -euo pipefail
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../../../../bin/common.sh"

path=$1 network=$2 member_count=$3 base_port=${4:-22000}
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
command=("$JAVA_HOME/bin/java" "@$ROOT/conf/common.jvm.options" "@$ROOT/conf/node.jvm.options" -XX:ActiveProcessorCount=2
  -cp "$ROOT/transport/target/test-classes:$ROOT/format/target/test-classes:$ROOT/cli/target/lib/*"
  org.balvane.auditlog.transport.mesh.MeshBenchmark)

addresses=()
for ((member = 0; member < member_count; member++)); do
  [[ $network == loopback ]] && host=127.0.0.1 || host=10.77.0.$((member + 1))
  addresses+=("$host:$((base_port + member))")
done
"${command[@]}" create "$directory" "${addresses[@]}"

start_seconds=$(date +%s)
for ((member = 0; member < member_count; member++)); do
  [[ $network == loopback ]] && prefix=(env) || prefix=(ip netns exec "member-$member")
  "${prefix[@]}" "${command[@]}" "$path" "$directory" "$member" "$start_seconds" >"$directory/$member.txt" &
done
wait
cat "$directory"/*.txt | tr ' ' '\n' | awk -F= '
  $1 != "member" { count[$1]++; if ($2 == "Infinity") infinite[$1]++; else sum[$1] += $2 }
  END { for (name in count) print name, (infinite[name] ? "infinite" : sum[name] / count[name]) }' | sort
