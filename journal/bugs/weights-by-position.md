# S1: first weights were matched by position

**Decision:** an export records digests of its dataset's names, and a new run refuses just those weights whose numbers mean something else in its own dataset.

| option | verdict |
|---|---|
| refuse any other dataset | It bars sound transfers, such as an encoder for other labels. |
| put the names in the export, and reorder the weights | The ids of 400M vertices are gigabytes, and a table of 410 GB would be shuffled. A module's weights for a type have no known axis. |
| **digests, and a refusal for each weight** | Chosen. Old names may be the first of the new ones, so an import that keeps the old numbers is accepted as it is. |

**Showed** in `weekly/warm_start_takes_rows_by_position.py`. `--from` and `--new-graph` compared names already.

- `Model::bound_to` finds the weights from the operations, so it serves traced modules too. `Origin::carries_over` compares the names. Both are in `model/src/shard/origin.rs`.
- **Resuming.** A run knows its first weights by the file's checksum, and a script may export that file again after an upgrade. So the checksum leaves the origin out.
  For the same reason a module's origins go beside its operations, and not into its weights.
- **Modules.** `reset_parameters()` on a head must free it, and a few steps in torch must not. Neither changes which object a parameter is. So each part keeps a sample of 4,096 weights, and
  a parameter is bound while it correlates with that.
- **Exports of 0.2.0** have empty metadata, which torch's files lack. Taking them all leaves the bug, and refusing them all breaks the documented way to go on with one dataset.
  Their hash is in their run's log, so the runs beside the new one are searched for it. With no such run they load only where no name matters.

The same search finds an epoch that the user has loaded into a module, or saved again.

A second look found three gaps:

- **Weights that leave their module,** by `load_state_dict` or as a shared parameter, lost their mark. The process now remembers a digest of each weight that it reads from a run.
  The match is exact, because a module that a seed draws again correlates with the one that was trained from that seed.
- **Several label columns** had no names. They get a file of their own, whose digest reaches exports, backups and parts as the others do. That changes such a dataset's seal, and not its fingerprint.
- **`columns.json` was compared whole,** so weights on one relation, or another order of relations, had an encoder refused. Vertices and edges now have a digest each.

A third look closed the way through torch's files, and eased one refusal:

| for weights that torch has read | verdict |
|---|---|
| patch `safetensors` and `torch.load` | It misses `torch.save` in one process and a load in the next. |
| a mark in the numbers | It changes the bits. |
| refuse all weights that are not known to be fresh | Nothing tells a drawn weight from a loaded one. |
| **a hash of each exported tensor, in the user's home** | Chosen (`archive/src/known_weights.rs`). It serves job files too. The process's own memory stays, for a home that cannot be written. |

- **Relations in another order** pass if the module gives the same bits under a swap and a rotation of them. That alone would be unsound: a module that is built again for the new dataset keeps a list in
  the new order, passes that trial, and has the old weights by position. So only the module that `to_pyg()` returned may pass.

**Left:** a file from another home, or one that has been changed, is taken by position. **Test:** `tests/oracle/test_weights_by_name.py`.
