#!/usr/bin/env bash
# Runs each workload on each network several times, on new seeds, and prints a
# Markdown table with the worst run of each figure. Needs jq.
set -euo pipefail

usage() {
  cat >&2 <<'USAGE'
usage: scripts/benchmark.sh [-n RUN_COUNT] [-f REGEX] [-b BINARY] [-o OUTPUT_DIRECTORY] [-- BENCH_FLAG...]

  -n  runs of each case (default 3); with 0, only print the table of OUTPUT_DIRECTORY
  -f  only the cases whose "WORKLOAD/NETWORK" matches, for example '^peak/' or '/none$'
  -b  the ampgrant binary (default: build this checkout)
  -o  where each run's JSON and log are kept; earlier runs in it count too (default: a new directory)

example: scripts/benchmark.sh -n 1 -f /none -- --scale 0.05 --duration 15s
USAGE
  exit 2
}

readonly networks=(none cellular lossy)

# Workload and its flags | figure | JSON path | target on each network, "-" for no run.
readonly rows=(
  'peak|Convergence p99, ms|.convergence_ms.p99|12 350 500'
  'peak|Safety cut p99, ms|.safety_cut_ms.p99|8 200 350'
  'peak|Server CPU, cores|.server_cpu_cores|6.6 - -'
  'peak|Server memory per charger, KiB|.server_rss_bytes / .charger_count / 1024|32 - -'
  'peak --server-cpus 4|Convergence p99, ms|.convergence_ms.p99|50 - -'
  'peak --server-cpus 4|Safety cut p99, ms|.safety_cut_ms.p99|25 - -'
  'peak --rate 50000 --server-cpus 9|Convergence p99, ms|.convergence_ms.p99|50 - -'
  'peak --scale 6|Convergence p99, ms|.convergence_ms.p99|100 - -'
  'peak --protocol ocpp1.6|Convergence p99, ms|.convergence_ms.p99|30 450 -'
  'peak --protocol ocpp1.6|Server CPU, cores|.server_cpu_cores|12.9 - -'
  'peak --protocol ocpp1.6|Server memory per charger, KiB|.server_rss_bytes / .charger_count / 1024|54 - -'
  'peak --protocol ocpp1.6 --server-cpus 6|Convergence p99, ms|.convergence_ms.p99|50 - -'
  'peak --protocol ocpp1.6 --server-cpus 6|Safety cut p99, ms|.safety_cut_ms.p99|25 - -'
  'peak --sites --scale 0.1|Convergence p99, ms|.convergence_ms.p99|- 200 -'
  'peak --sites --scale 0.1|Plug to limit p99, ms|.plug_to_limit_ms.p99|- 20 -'
  'flip|Convergence p99, ms|.convergence_ms.p99|250 600 -'
  'flip|Safety cut p99, ms|.safety_cut_ms.p99|50 300 -'
  'hub|Plug to limit p99, ms|.plug_to_limit_ms.p99|15 500 -'
  'storm|Recovery, ms|.recovery_ms|750 1200 -'
  'storm|Safety cut p99, ms|.safety_cut_ms.p99|250 - -'
  'failover|Convergence p99, ms|.convergence_ms.p99|400 600 -'
  'outage|Convergence p99, ms|.convergence_ms.p99|450 1000 -'
  'outage|Safety cut p99, ms|.safety_cut_ms.p99|400 700 -'
  'overload|Safety cut p99 before the kill, ms|.safety_cut_before_faults_ms.p99|100 - -'
  'overload|Safety cut p99 through the kill, ms|.outages[0].safety_cut_ms.p99|1000 - -'
  'restart|Recovery, ms|.recovery_ms|1000 - -'
  'abuse|Convergence p99, ms|.convergence_ms.p99|50 - -'
  'abuse|Safety cut p99, ms|.safety_cut_ms.p99|25 - -'
  'schedule|Convergence p99, ms|.convergence_ms.p99|200 500 -'
  'schedule|Late, ms|.late_ms|0 0 -'
  'curtail|Total enforced p99, ms|.total_enforced_ms.p99|1000 - -'
)

# Prints "WORKLOAD/NETWORK" once for each case that has a target and matches the filter.
list_cases() {
  local row workload target_list targets index
  for row in "${rows[@]}"; do
    IFS='|' read -r workload _ _ target_list <<<"$row"
    read -ra targets <<<"$target_list"
    for index in "${!networks[@]}"; do
      [[ ${targets[index]} == - ]] || echo "$workload/${networks[index]}"
    done
  done | grep -E -e "$filter" | sort -u
}

get_case_directory() {
  echo "$output_directory/${1//[ \/]/_}"
}

# A failed run leaves SEED.failed beside SEED.json.
run_case() {
  local name="$1" seed="$SRANDOM" workload_flags path
  read -ra workload_flags <<<"${name%/*}"
  path="$(get_case_directory "$name")/$seed"
  mkdir -p "${path%/*}"
  echo "$name, seed $seed" >&2
  if ! "$binary" bench --workload "${workload_flags[@]}" --network "${name#*/}" --seed "$seed" \
    --series 100ms --json "${bench_flags[@]}" >"$path.json" 2>"$path.log"; then
    echo "failed; see $path.log" | tee "$path.failed" >&2
    exit_code=1
  fi
}

format_cell() {
  local json_path="$2" target="$3" directory results failures
  directory="$(get_case_directory "$1")"
  results=("$directory"/*.json) failures=("$directory"/*.failed)
  [[ $target != - ]] && ((${#results[@]} > 0)) || return 0
  jq --slurp --join-output --argjson target "$target" --argjson failed "${#failures[@]}" --argjson total "${#results[@]}" '
    (map(.lease_expiry_count) | add // 0) as $expiries | (map('"$json_path"') | max) as $worst
    | if $worst == null then "no result" elif $worst >= 1e9 then "never" else $worst * 10 | round / 10 | tostring end,
      " (\($target))",
      if $worst > $target then " **missed**" else empty end,
      if $expiries > 0 then ", **\($expiries) lease expiries**" else empty end,
      if $failed > 0 then ", **\($failed) of \($total) runs failed**" else empty end' "${results[@]}"
}

print_table() {
  local row workload figure json_path target_list targets index cells
  # shellcheck disable=SC2016 # The backticks are Markdown.
  printf '| Workload | Figure |%s\n|---|---|---|---|---|\n' "$(printf ' `%s`: worst (target) |' "${networks[@]}")"
  for row in "${rows[@]}"; do
    IFS='|' read -r workload figure json_path target_list <<<"$row"
    read -ra targets <<<"$target_list"
    cells=""
    for index in "${!networks[@]}"; do
      cells+=" $(format_cell "$workload/${networks[index]}" "$json_path" "${targets[index]}") |"
    done
    [[ $cells != *[0-9]* ]] || echo "| \`$workload\` | $figure |$cells"
  done
}

shopt -s nullglob
run_count=3 filter="" binary="" output_directory="" exit_code=0
while getopts n:f:b:o: option; do
  case "$option" in
    n) run_count="$OPTARG" ;;
    f) filter="$OPTARG" ;;
    b) binary="$OPTARG" ;;
    o) output_directory="$OPTARG" ;;
    *) usage ;;
  esac
done
bench_flags=("${@:OPTIND}")
mapfile -t cases < <(list_cases)
[[ $run_count =~ ^[0-9]+$ && ${#cases[@]} -gt 0 ]] || usage
jq --version >/dev/null

output_directory="$(realpath -m "${output_directory:-$(mktemp -d)}")"
echo "results are in $output_directory" >&2
if [[ -z $binary ]] && ((run_count > 0)); then
  binary="$output_directory/ampgrant"
  go build -C "$(dirname "$0")/.." -o "$binary" ./cmd/ampgrant
fi
# The cases alternate, so that a slow period of the machine does not take all runs of one.
for ((run = 0; run < run_count; run++)); do
  for name in "${cases[@]}"; do
    run_case "$name"
  done
done
print_table
exit "$exit_code"
