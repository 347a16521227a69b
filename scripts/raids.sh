#!/usr/bin/env bash
# Measures one row of the added wait in raids: near, far (as root) or pocket.
# Needs `cargo build --release --bins --example wide_area`.
set -euo pipefail
release=$(dirname "$0")/../target/release
program=$release/lanternshelf
readers=(bench --servers 60 --clients 400 --fetches 1500)
ulimit -n "$(ulimit -Hn)"

# Half a minute after all have asked, three random servers are killed and three frozen.
pocket() {
    folder=$(mktemp -d)
    trap '"$program" testnet down --dir "$folder/net"; rm -rf "$folder"' EXIT
    "$program" testnet up --dir "$folder/net" --servers 60 --grace 5m >/dev/null
    "$program" bench --dir "$folder/net" --mode flash --lane pocket --clients 3000 \
        --size-max 500KB 2>"$folder/log" &
    local bench=$! victims
    while kill -0 "$bench" && ! grep -qs measuring "$folder/log"; do sleep 1; done
    sleep 30
    mapfile -t victims < <(shuf -i 0-59 -n 6)
    "$program" testnet fault --dir "$folder/net" kill "${victims[@]:0:3}"
    "$program" testnet fault --dir "$folder/net" pause "${victims[@]:3}"
    echo "killed ${victims[*]:0:3} and froze ${victims[*]:3}"
    wait "$bench" || { cat "$folder/log" >&2 && return 1; }
}

case ${1-} in
near) "$program" "${readers[@]}" ;;
far) "$release/examples/wide_area" --loss-percent 0.5 --queues 8 -- "$program" "${readers[@]}" --files 40 ;;
pocket) pocket ;;
*) echo "usage: $0 near|far|pocket" >&2 && exit 2 ;;
esac
