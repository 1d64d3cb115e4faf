# K26: An agent's memory stepped up by about 8 MB

Checkpoints travel in pieces of 4 MB. Once glibc has freed one such block, it takes later ones from the heap and keeps up to twice their size. Agents and the
coordinator now run with that threshold fixed at 128 kB, as nodes did. It costs the page faults of each piece.

Three machines trained while `status`, `export` and `verify` ran in a loop. These are the busiest process's megabytes that no file backs.

| after | 45 s | 90 s | 135 s | 200 s | 360 s |
|---|---|---|---|---|---|
| agent, before | 14.8 | 14.8 | 18.9 | 22.3 | 21.7 |
| agent, now | 4.3 | 6.3 | 4.4 | 4.4 | |
| etcd | 24.5 | 26.5 | 27.2 | 27.9 | 28.3 |

`tests/test_agent_memory.py` looks at agents after a run. It failed on the old build, with 16 MB.

etcd maps 25 MB of its program besides. It filled out as it does without clients, and the step from 57 to 70 MB that an audit once saw did not come again, so its
cause is not known. Its log and history are compacted, and its garbage now has a limit ([K25](sockets-not-counted.md)).
