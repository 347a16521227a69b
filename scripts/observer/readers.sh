#!/usr/bin/env bash
# Records and scores the links of a fast start, of fetching ahead, and of `pocket`.
# Usage: readers.sh FOLDER [SECONDS]. These lanes leave a core nearly idle, so six runs share
# each four cores. With fewer than 32, the runs take turns.
set -euo pipefail
folder=$1 seconds=${2:-500}
here=$(dirname "$0") groups=$(($(getconf _NPROCESSORS_ONLN) / 4)) started=0
mkdir -p "$folder"

record() {
    local lane=$1 setting=$2 count=$3 first
    shift 3
    for round in $(seq "$count"); do
        first=$((started % groups * 4))
        taskset --cpu-list "$first-$((first + 3))" "$here/record.py" \
            "$folder/$lane-$setting-$round.json" --setting "$setting" --seconds "$seconds" \
            --capacity 32MiB --clients "$lane" --activities "$@" &
        if ((++started % (6 * groups) == 0)); then wait; fi
    done
}

for setting in calm leaky faint; do
    count=2
    if [[ $setting == calm ]]; then count=12; fi
    record sprint "$setting" "$count" fetch ahead fail
    record jog "$setting" "$count" fetch ahead fail
    record reader "$setting" "$count" ahead
    record pocket "$setting" "$count" fetch ahead
done
wait
"$here/score.py" "$folder"/*.json --detail
