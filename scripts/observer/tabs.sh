#!/usr/bin/env bash
# Records and scores a tab's link, idle and saving a file. Each run has four cores, and its browser
# one of them. Runs that are in FOLDER already are scored too.
# Usage: .ci/browsers tabs.sh FOLDER [SECONDS]
set -euo pipefail
folder=$1 seconds=${2:-300}
here=$(dirname "$0") groups=$(($(getconf _NPROCESSORS_ONLN) / 4)) started=0
mkdir -p "$folder"

for run in {sprint,jog}-calm{,,,} reader-calm{,} {sprint,jog}-{leaky,faint}; do
    first=$((started % groups * 4))
    taskset --cpu-list "$first-$((first + 3))" "$here/record_tab.py" "$folder/$run-$$-$started.json" \
        --setting "${run#*-}" --seconds "$seconds" --capacity 64MiB --clients "${run%-*}" \
        --activities fetch &
    if ((++started % groups == 0)); then wait; fi
done
wait
python3 "$here/rates.py" "$folder"/*-calm-*.json
"$here/score.py" "$folder"/*.json
