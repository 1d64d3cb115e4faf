#!/bin/sh
# Installs Stratum from a folder of wheels into a fresh environment, as a cluster's machine would, and trains
# there with nothing else on PATH. The weights must be the reference's.
set -eu
wheels=$(realpath "$1")
trial=$(mktemp -d)
trap 'rm -rf "$trial"' EXIT
"${PYTHON:-python3}" -m venv "$trial/venv"
cd "$trial"
alone() { env -i PATH="$trial/venv/bin" HOME="$trial" "$@"; }

alone pip install --quiet --no-index --find-links "$wheels" stratum
printf 'source,target\na,b\n' > edges.csv
alone stratum import table --edges edges.csv
alone stratum generate data --vertices 2000
alone python - <<'PYTHON'
import stratum

job = stratum.Job(
    stratum.Dataset("data"),
    "run",
    stratum.GCNII(num_layers=4, hidden_channels=16),
    training=stratum.Training(epochs=5),
    cluster={"nodes": 4, "machines": 2, "memory": "300MB"},
)
print(job.train().history[-1].weights_sha256, file=open("trained", "w"))
job.save("job.toml")
PYTHON
alone stratum reference job.toml --run reference
grep -qFf trained reference/events.jsonl
echo "The wheel trains, with the reference's bits."
