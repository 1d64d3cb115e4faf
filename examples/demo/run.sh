#!/bin/sh
# Makes a power-law graph, and trains a deep GNN on it on a local cluster, from scratch.
set -eu
cd "$(dirname "$0")/../.."
rm -rf runs/demo

show() {
    printf '\n$ %s\n' "$*"
    "$@"
}

show stratum generate data/demo --vertices 20000
show stratum train examples/demo/job.toml
