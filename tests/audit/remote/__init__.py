"""The audit on separate machines, whose faults are dealt by any means that you have.

Each machine records one job in a FOLDER of its own, on a disk that no fault harms. Start the
recorders again whenever a fault has ended them. Each runs Stratum's command itself:

    python -m audit.remote desk FOLDER DIR --job grid --listen desk:7400
    python -m audit.remote machine FOLDER DIR --name m0 --join desk:7400 --credentials COPY
    python -m audit.remote reference FOLDER --job grid      # anywhere, until it is far enough

Tracing needs torch. For a desk without it, start the reference first, and copy `dataset` and
`traced.*` from its folder into the desk's.

Just before a fault, and once it is healed, add a line to `FOLDER/dealt.txt` on any one machine:

    echo $(date +%s.%N) cut_machine m0 >> FOLDER/dealt.txt  # or `kill_node m0:PID`
    echo $(date +%s.%N) healed cut_machine >> FOLDER/dealt.txt

The kinds are named as in `audit.faults`; `merge.py` says what each must cause. A split lists
the side away from the desk. `python -m audit.remote flip` notes its own fault. After a blackout,
run `python -m audit.remote inspect FOLDER DIR` on every machine before anything else. SIGHUP has
the desk's recorder stop the run and resume it, which is no fault and must raise no stall. At the
end send it SIGTERM, and wait while it finishes the run. Then gather the folders, each under the
name of its machine, with `desk` and `reference` among them:

    python -m audit.remote merge GATHERED RECORD && python -m audit check RECORD
"""
