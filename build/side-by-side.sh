# For build/test and .ci/run: runs jobs side by side, and prints each one's output whole as it ends.
# Real nodes fail on crowded cores, so a machine with fewer than 12 runs one job at a time.

mkdir -p target
job_logs=$(mktemp -d target/jobs.XXXXXX)
job_ids=()

# start NAME COMMAND...
start() {
  (($(nproc) >= 12)) || wait
  run_job "$@" &
  job_ids+=($!)
}

run_job() {
  local name=$1 began=$SECONDS verdict=passed
  shift
  # A function that is called as a condition would ignore `set -e`.
  "$@" >"$job_logs/$name.log" 2>&1 </dev/null &
  wait $! || verdict=FAILED
  printf '\n== %s %s in %d s\n' "$name" $verdict $((SECONDS - began)) |
    tee -a "$job_logs/verdicts" >>"$job_logs/$name.log"
  flock "$job_logs/verdicts" cat "$job_logs/$name.log"
}

# Waits for every job, and fails unless all have passed.
finish() {
  wait
  printf '\n== Summary (logs are in %s)\n' "$job_logs"
  grep . "$job_logs/verdicts"
  (($(grep -c ' passed in ' "$job_logs/verdicts") == ${#job_ids[@]}))
}
