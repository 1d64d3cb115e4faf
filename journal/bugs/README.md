# Bugs

Each page tells how a bug showed, its cause, the fix or the attempts, its test, and the cost. The letters and numbers are those of the list made at c4cd5c8.
Those that are still open are also in the [known issues](../../docs/known-issues.md).

## Something saved was lost, or could not be had

- [A1: Under Ray, a prediction threw a finished run away](ray-predict-discards-run.md)
- [A2: Coming back to a Ray run destroyed it](ray-reattach-destroys-run.md)
- [A3's lists: Ray's lists of hosts took bad input badly, and loaded the head](ray-lists-of-hosts.md)
- [A3: Hosts that only Ray's head had seen were lost with it](ray-head-forgets-hosts.md)
- [A3: Under Ray, holders that restarted were forgotten](ray-forgets-restarted-holders.md)
- [A4: A read error deleted the best epoch](read-error-deletes-best-epoch.md)
- [A5: Ctrl-C gave silent machines back with the only copies of the best epoch](stop-drops-best-epoch.md)
- [A6: Both copies were on one host, in silence](both-copies-on-one-host.md)
- [A7: A run went back unasked while its holders were away](run-goes-back-unasked.md)
- [A8: `--redo-lost-epochs` let any later pause throw epochs away](redo-flag-never-expires.md)
- [A9: Every copy was called lost while a holder was booting](late-holder-called-lost.md)
- [A10: A run that had given its machines back had one copy](one-collected-copy.md)
- [A11: A run that changed launcher was told that its epochs were lost](change-of-launcher.md)
- [A12: A good copy in `RUN/kept/` was not used](kept-copy-not-used.md)
- [A13: A Slurm run did not resume on fewer machines](slurm-fewer-machines.md)
- [A14: Diverted orders erased every copy of an epoch](diverted-orders-erase-an-epoch.md)
- [A15: Import emptied whatever folder a planted link named](import-empties-linked-folder.md)
- [A16: `report` and `predict` on a copied run overwrote files outside it](run-folder-reached-outside.md)
- [A17: `job.save` replaced the user's weights](save-replaces-weights.md)
- [A18: One bad line made an intact epoch unreachable](rotten-record-hides-epoch.md)
- [A19: A rotten mirror of an older epoch was never restored](mirror-never-repaired.md)
- [A20: A store that took over 3 s to list was called corrupt](slow-store-called-corrupt.md)

## A wrong epoch, or a wrong answer about a run

- [B1: Bad bytes from the spill disk were saved as a wrong epoch](spill-checksum.md)
- [B2: `status` said `finished` during and after a recomputation](status-finished-in-a-check.md)
- [B3: `verify` passed a run whose every copy was corrupt](verify-passed-bad-run.md)
- [B4: `export` took the latest epoch from a stale log](stale-log-gave-latest-epoch.md)
- [B5: After a blackout, a quorum gave the epoch before the last announced](old-epoch-after-blackout.md)
- [B6: A machine that was cut off gave its last epoch as the latest](cut-off-machine-answered.md)
- [B7: Machines with old or empty disks answered before catching up](old-disk-answered.md)
- [B8: `status --join` said `stopped` at epoch 0 if an agent died during the call](stopped-at-epoch-0.md)
- [B9: A power cut at the submitter lost the machines' addresses](roster-lost-in-a-power-cut.md)
- [B10: `epoch="best"` gave another epoch on a run that went on alone](best-epoch-from-stale-log.md)
- [B11: An epoch that was proved wrong was still served](wrong-epoch-is-served.md)
- [B12: A damaged `assignment.json` passed for no job, or for another](damaged-assignment-passes.md)
- [B13: `recompute_every` was ignored when added to a running job](recompute-every-ignored.md)
- [B14: A bit that flipped in a thread's working rows was saved](flipped-bit-in-hand.md)
- [B15: An epoch that was removed during the export was called corrupt](removed-epoch-called-corrupt.md)

## A model or a dataset gave wrong numbers

- [C1: A module's own link decoder was never trained](own-decoder-never-trained.md)
- [C2: `to_pyg()` went on using the untrained module](copy-uses-the-original.md)
- [C3: `ignore_index` was not heeded](ignored-labels.md)
- [C4: Given `adj_t`, a layer's own `message` was called](matrix-reaches-own-message.md)
- [C5, C6: `to_pyg()` prepared a graph twice, or not at all](copy-prepares-wrongly.md)
- [C7: A module kept something of made-up vertices](first-call-is-kept.md)
- [C8: A module's missing weights were drawn as zeros](weights-drawn-as-zeros.md)
- [C9: A dataset in a bucket lost its names](bucket-forgets-names.md)
- [C10: A new graph got wrong classes, embeddings or preparation](new-graph-answers.md)
- [C11: A new graph with features in other places was accepted](new-graph-columns.md)
- [C12: An empty table shifted types, and columns of lists overlapped](empty-tables-and-lists.md)
- [C13: A `HeteroData`'s dataset appeared before its ids](hetero-ids-written-late.md)
- [C14: Parquet checksums were ignored, and `--memory` passed in silence](parquet-checksums.md)
- [C15: `from_ogb` dropped weights and features](ogb-folders.md)
- [C16: An undefined score was 0, and chose the best epoch](undefined-score-is-zero.md)
- [C17: The report showed one metric under another's name](report-mixed-metrics.md)
- [C18: `score_pairs` answered for a type that was never trained](untrained-pair-type.md)
- [C19: Sampled ranks were called "mrr", and int8 attention had a wrong gradient](sampled-ranks-and-sharp-attention.md)
- [C20: GAT on large features trained on rounding error](attention-large-features.md)
- [C21: Small columns beside large ones lost their digits](small-columns-lose-digits.md)
- [C22: The difference of two positions was multiplied out](relative-positions.md)
- [C23, C31: Operators meant something else than in torch](operators-differ-from-torch.md)
- [C24, C25, C26: State and branches that the tracer did not see](hidden-state.md)
- [C27: Wrong embeddings and scores, by how the last step was spelled](embeddings-and-probabilities.md)
- [C28: A forecast read a version beyond the staleness](forecast-reads-older-version.md)
- [C29: Muon passed over hidden matrices of typed layers](muon-skips-typed-layers.md)
- [C30: Small cases in import and output](small-cases-of-data.md)

## A run hung, fell silent or ended unasked

- [D1: A second agent of one name stopped a run in silence](namesake-stops-commits.md)
- [D2: A run in which no work moved was called `training`](no-backstop-on-progress.md)
- [D2: Long work that was getting somewhere was told as a stall](long-work-called-a-stall.md)
- [D3: After read errors, nothing was saved for ever](read-error-hangs-run.md)
- [D4, K14, K16: Epochs were saved seconds after a partition was lost](saved-after-a-machine-is-lost.md)
- [D5: A run stopped if `train` was lost in a check](train-lost-in-a-check.md)
- [D6: A check that ended unseen stopped the run once the coordinator changed](check-never-ends.md)
- [D7 and D8: The id of a pass beat a later command's](ids-used-twice.md)
- [D9 and D16: A terminal or the run folder's disk blinded or ended `train`](monitor-waits-for-disk.md)
- [D10: No stall was told of a machine that was cut off while a run started](no-stall-at-the-start.md)
- [D11: A firewall on an idle link was not told within 10 s](idle-link-firewalled.md)
- [D12: `status` said `training` while nodes could not start](status-hides-failing-nodes.md)
- [D13: A disk that hung for reads blocked the spare, the shrinking and the start](hung-disk-blocks-spare.md)
- [D14: A coordinator that could not be called never stepped down](coordinator-never-gives-way.md)
- [D15: Shrinking was tried once, and two kinds of bad machine kept their slots](shrinking-tried-once.md)
- [D17: Trouble of a few seconds ended a run or a machine for good](passing-trouble-is-fatal.md)
- [D18: `train` ended if a machine was lost while it was measured](machine-lost-while-measured.md)
- [D19: Frozen members of etcd were never restarted, and a founding could not be resumed](etcd-does-not-come-back.md)
- [D20: `--new-etcd` could start a second run beyond a split](new-etcd-beside-the-old.md)
- [D21: A machine that returned after `--new-etcd` never caught up, or took the quorum away](machines-return-after-new-etcd.md)
- [D22: A requeued job failed on the old lock, and `train` misread how its job had ended](slurm-endings.md)
- [D23: Lowering `keep_epochs` freed nothing on a full disk](lower-keep-epochs-frees-nothing.md)
- [D24: A redo hung with few `epochs`, and kept every epoch](redo-hangs-and-keeps-everything.md)
- [D25: After a wrong `--gone`, saved epochs were trained again in silence](overtaken-generation-trains-on.md)
- [D26: Under Ray, Ctrl-C could keep the machines for good](ray-keeps-machines.md)
- [D27: A stall in a check named no node, and capped links were called cut](stall-in-a-check-names-no-node.md)
- [D27: Capped links were called cut](capped-links-called-cut.md)
- [A founder of etcd got a successor in the run's first second](founder-gets-a-successor.md)

## A job did not fit, or crashed

- [E1: Nodes died at the cap that the planner had accepted](nodes-outgrow-their-budget.md)
- [E2: A hub's tile killed the agent at its own cap](hub-tile-kills-agent.md)
- [E3: Checkpoints that could not fit the disks were accepted](disks-not-planned.md)
- [E4: A spare took a slot that it had no memory for](spare-never-measured.md)
- [E5: Every node panicked on a row that was longer than a frame](row-longer-than-a-frame.md)
- [E6: A job that the reference trains was `diverged` on every cluster](false-diverged.md)
- [E7: Planning a deep, recomputed model overflowed the stack](deep-recompute-overflows-stack.md)
- [E8, G9: Forged rows, huge widths and short objects caused panics](odd-input-panics.md)

## A stranger got in, or held a run up

- [F1: The launchers ran code that somebody else had planted](launchers-run-planted-code.md)
- [F2: Another user could race a forged dataset into a run](planted-dataset-wins-race.md)
- [F3, G8: A downloaded `ogbl-*` folder could forge Python objects](ogb-split-forges-objects.md)
- [F4: Idle connections filled the bundled etcd's ports](idle-connections-fill-etcd.md)
- [F4: Idle connections stopped a run from saving](idle-hellos-stop-saving.md)
- [F5: Another user could take the coordinator's port](reserved-port-taken.md)
- [F6: A finished draft and a scratch folder were open to others](drafts-open-to-others.md)
- [F6: Scoring pairs showed the weights to other users](pair-scores-expose-weights.md)
- [F7: Idle connections took the live page and the metrics away](idle-connections-blind-report.md)

## The rest of the list

- [G1: Raw rows cross between partitions (embeddings fixed, the rest cannot be)](raw-rows-cross.md)
- [G2: `status` went back on a restart, and machines out of reach were called corrupt](answers-went-back.md)
- [G3: A start of many nodes on a crowded host was told as a cut](false-cut-while-nodes-connect.md)
- [G5: With one hung disk, `train` ended 121 s after the run](hung-disk-delays-end.md)
- [G6: The audit crashed between two plans, and failed sound runs](audit-crashed-between-plans.md)
- [G7: The audit forgave too much](audit-forgave-too-much.md)
- [G11: `stratum_saved_epochs_total` was wrong with `save_every`](saved-epochs-miscounted.md)

## What the documents had admitted

- [K1: A machine that was replaced at once was never named](replaced-machine-never-named.md)
- [K3: A run resumed in silence under a build with other arithmetic](resume-under-other-arithmetic.md)
- [K5: `recompute_every` skipped checks in silence](checks-skipped-in-silence.md)
- [K6: A batch without a training vertex counted as a loss of zero](empty-batch-lowers-loss.md)
- [K7: `--undirected` doubled a graph that had both directions](undirected-doubles-edges.md)
- [K8: Tied maxima and repeated weighted loops](tied-maxima.md)
- [K9: A run kept a plan that was too small for the new build](plan-of-an-earlier-build.md)
- [K9: int8 zeroed small columns, and keeps few digits (partly open)](int8-loses-small-columns.md)
- [K10: A random negative could be a true pair, and `to_pyg()` kept hidden edges](true-pairs-as-negatives.md)
- [K11, K12: An epoch is lost if all its copies are (open)](all-copies-lost-together.md)
- [K11: One NFS export on several hosts counted as several disks](one-export-counts-as-many-disks.md)
- [K13: A kill while import swapped folders left no dataset](killed-swap-leaves-no-dataset.md)
- [K15: A `train` that was cut off told a stall while its machines saved](cut-off-train-tells-a-stall.md)
- [K19: Without `train` a run never shrank (open for three machines, and for full ones)](no-shrinking-without-train.md)
- [K20: A hung shared file system stops a Slurm run, and an unattended Ray run holds its machines](shared-disk-and-unattended-end.md)
- [K21, K22: A stall left out a machine that cannot be called, or named its healthy peer](firewall-blamed-on-the-wrong-machine.md)
- [K23: A fetch that trickled held saving up, with no stall told](trickling-fetch.md)
- [K25: A node's cap left out its sockets' buffers](sockets-not-counted.md)
- [K26: An agent's memory stepped up by about 8 MB](agent-steps-up.md)
- [K28: Credentials never expire, Ray's users can use a run, and two links may be plain](credentials-and-plain-links.md)
- [K29: A forged dataset with good checksums was trained on](tiles-not-held-to-fingerprint.md)
- [U1 to U12: The documents claimed more than was measured](claims-beyond-evidence.md)

## Found while the others were mended and checked

- [A coordinator on a spare replaced nobody](spare-coordinator-replaces-nobody.md)
- [A cut that never healed could keep a run from its sound spares](wrong-end-of-a-cut-replaced.md)
- [A machine that ran only in moments passed for slow](crawling-machine-untold.md)
- [A machine that woke during a call was believed to have heard etcd](thawed-machine-believed.md)
- [A mirrored copy that could not be read was absent on a new host](unreadable-mirrored-copy-absent.md)
- [A named pipe among saved epochs held `export` up for ever](pipe-among-saved-epochs.md)
- [A newcomer made `status` fail until the next election](newcomer-made-status-fail.md)
- [A result of a pass that hung stopped the training in silence](hung-result-of-a-pass.md)
- [A run with `recompute_every` filled the disks that it was accepted on](checks-fill-the-disk.md)
- [A short fault put off the report of a deadlock](backstop-begins-anew.md)
- [A spare waited 10 s for tiles from the machine that it replaced](spare-waits-for-the-lost-machine.md)
- [A stranger on a dead agent's port made `status` fail (the fix was undone)](stranger-on-a-dead-agents-port.md)
- [An early Ctrl-C left a Slurm job running](early-ctrl-c-leaves-slurm-job.md)
- [An error of reading let a stale ledger replace a mirror's](read-error-replaces-mirrored-ledger.md)
- [Commands in the tests were killed from outside (cause not proved)](stray-kills-in-tests.md)
- [Fuzzed inputs made commands panic, overflow the stack or hang](fuzzed-inputs.md)
- [H1: A new graph could not be imported without labels in three forms](new-graph-needed-labels.md)
- [H2: `partners` and `score_pairs` answered other questions](answers-to-other-questions.md)
- [H3: `to_pyg().embed` of a built-in model for links gave rows that nothing scores](embed-of-a-link-model.md)
- [H4: State that was no plain count decided a result unseen](state-that-is-no-count.md)
- [H5, H6, H7, H8: A trace stood for circumstances that it was not made in](traced-in-other-circumstances.md)
- [H9: An infinity that no edge read ended a run as diverged](pole-at-an-unread-vertex.md)
- [N100: On a host without Slurm, a run whose job waits is called stopped (open)](waiting-job-unseen-without-slurm.md)
- [N101: An agent that froze within a turn of its loop did not know that it had](pause-within-a-turn-forgotten.md)
- [N102: Cancelling a Slurm job sometimes told a stall](cancelled-job-tells-a-stall.md)
- [N11: Frozen askers hold up the others](frozen-askers-hold-turns.md)
- [N13: Under Slurm, nobody told of the loss of the batch script's host](slurm-batch-host-lost-untold.md)
- [N13: `status` called a Slurm job stopped that had only lost the host of `train`](status-of-an-orphaned-batch-job.md)
- [N14: A Slurm job with spares outlived its script, and never ended](slurm-job-outlives-its-script.md)
- [N15: Slow disks under etcd were called a fault of the network](slow-disks-called-a-cut.md)
- [N16: Under Slurm, the run's folder gave a later epoch than the agents did afterwards](slurm-mirrors-ahead-of-agents.md)
- [N17: A Ray run stalled for good after a plain blackout](ray-blackout-moves-machines.md)
- [N18, N19: Under Ray, `status` misjudged a run whose latest epoch was on a former host](ray-former-host-untold.md)
- [N1: `verify` said `corrupt` when a holder was only silent](silent-holder-called-corrupt.md)
- [N20: A `train` that was cut off with one machine named only the others](cut-off-train-spares-its-own-machine.md)
- [N21: `status` gave a new epoch in the middle of a stall](epoch-given-in-a-stall.md)
- [N22: A machine that was lost as a stall was told was called a cut](second-loss-called-a-cut.md)
- [N24: After a blackout, a Slurm job with spares outlived its script again](slurm-lost-host-still-listed.md)
- [N25: `export` waited for a copy that hung, though another was sound](export-waits-for-a-hung-copy.md)
- [N2: Epochs that an earlier stop had collected passed for the whole run](stale-kept-passed-for-the-run.md)
- [N30: A Slurm job with spares never ended if its first two hosts were lost together](slurm-watchdog-lost-with-script.md)
- [N31: Epochs were saved for 5 s while the log still ended in a witness's stall](slurm-witness-resumes-late.md)
- [N32: A command that had outlived its Slurm job made every later job fail](slurm-command-outlives-its-job.md)
- [N33: An agent of an ended Slurm job took its name back from the present job's](slurm-agent-outlives-its-job.md)
- [N3: `status` calls a machine that has just come back a cut in the network](returned-machine-called-a-cut.md)
- [N40: A spent `--redo-lost-epochs` or `--gone` ended the wait for Ray's former hosts](spent-leave-ends-wait-for-hosts.md)
- [N41: `status` gave no state beside a new `train` that had told a stall](status-silent-beside-a-told-stall.md)
- [N43: Machines that came back one by one were called a cut](staggered-return-called-a-cut.md)
- [N4: `verify` said `corrupt` of copies that were only missing](missing-copy-called-corrupt.md)
- [N51: The end of an outage of etcd was given the cause `network`](end-of-an-outage-called-a-cut.md)
- [N52: A machine that restarted just as `train` did was not told of](short-faults-beside-commands-untold.md)
- [N53: A new `train` that heard only an empty machine sometimes told no stall](new-train-silent-beside-an-empty-machine.md)
- [N5: A submitter with an old disk told `resumed` at an old epoch](old-log-resumed-at-an-old-epoch.md)
- [N60: `status` called a thawed machine a cut, if another waited for its shard](awaited-shard-called-a-cut.md)
- [N6: The latest epoch went back by one after a spare had answered first](spare-answered-first.md)
- [N70: While Slurm queued a job again, its run was called stopped (open for the log, if nobody is left to write it)](slurm-requeue-called-stopped.md)
- [N71: The collector ended a Ray run whose latest epoch was on a former host](ray-collector-ends-a-sound-run.md)
- [N7: A crawling node was called a cut in the network](crawling-node-called-a-cut.md)
- [N8: `verify` called a commit log corrupt whose disk was only full](full-disk-called-corrupt.md)
- [N9, N10: A count of calls that decided the result passed for a message](count-passes-for-a-message.md)
- [N90: A Ray run called its latest epoch lost when the first host to return had the copy but not the record](copy-without-its-record.md)
- [N91: A wait for a mark slept through a new connection](mark-awaited-on-an-old-connection.md)
- [N92: One request to a bucket that got no answer ended the command](unanswered-request-ends-command.md)
- [Nothing held a trace against torch](unchecked-against-torch.md)
- [On short disks a stale pipeline waited for ever at an evaluation](short-disks-hang-a-stale-pipeline.md)
- [Seed 27052: A true stall is taken for one with no fault](seed-27052.md)
- [Seeds 18686, 57243 and 87101: A stall was false, late, or left a node out](three-seeds-told-wrongly.md)
- [Seeds 57243 and 87101: A second fault is told late](seeds-57243-and-87101.md)
- [The check against torch took minutes on a busy host](check-crawls-on-a-busy-host.md)
- [The epoch before a wrong one was not collected](way-back-not-collected.md)
- [Under Ray, train waited for an epoch that was past keeping](train-waits-for-a-removed-epoch.md)
- [Work that moves and gets nowhere is not told (open)](work-that-gets-nowhere.md)
- [`predict` waited for an etcd that was not installed](pass-waits-for-missing-etcd.md)

## Found at f70ca5ab, or while those were mended

- [`--new-etcd` went back past a silent machine whose companions came back empty](new-etcd-beside-emptied-machines.md)
- [A Ctrl-C that no machine heard passed for a stop](unheard-ctrl-c.md)
- [A Slurm job that came back to its earlier hosts never started](slurm-returning-host-fills-its-disk.md)
- [A Slurm job with spares stalled for good once it had lost too many hosts](slurm-job-runs-out-of-hosts.md)
- [A `--from` run that was attached from a new folder gave the old run's weights](from-run-attached-from-a-new-folder.md)
- [A `HeteroData`'s masked array lost its mask](masked-kind-loses-its-mask.md)
- [A backup could be put in another's place](backup-in-anothers-place.md)
- [A backup could lack the best epoch](backup-lacks-the-best-epoch.md)
- [A backup gave epochs that were proved wrong](backup-gives-wrong-epochs.md)
- [A backup got past the guard on a stranger's places](backup-passes-the-guard-on-places.md)
- [A backup grows by just over 1 kB an epoch (open)](backup-grows-past-a-kilobyte.md)
- [A backup mixed two histories](backup-mixes-two-histories.md)
- [A backup of a module that an earlier tracer wrote could not be restored](backup-of-an-earlier-tracer.md)
- [A backup that only machines had written had no names](backup-without-names.md)
- [A backup's own half copies kept it full for good](half-copies-fill-the-backup.md)
- [A blackout moved a detached Ray run onto its earlier hosts, where it stalled for good and gave an old epoch as the latest](ray-blackout-onto-hosts-with-an-old-etcd.md)
- [A bucket's refusal put the key's id and token into the report](bucket-refusal-shows-keys.md)
- [A bucket's renewed keys were never read](bucket-keys-never-renewed.md)
- [A cgroup's limit killed the planner, where it should have refused](planner-killed-by-a-cgroup.md)
- [A check was given up while its holders were away for a moment](check-given-up-for-absent-holders.md)
- [A closed terminal left the log unfinished](closed-terminal.md)
- [A comma within a cell became the separator](comma-taken-for-the-separator.md)
- [A command gave an older epoch just as a pass ended](pass-taken-for-training.md)
- [A command that had lost its folder wrote into another](command-writes-into-another-folder.md)
- [A comment swallowed all later rows of a file with CR line ends](comment-swallows-rows.md)
- [A coordinator that kept being killed stayed on its machine](coordinator-keeps-being-killed.md)
- [A copied project trained the original](copied-project-trains-the-original.md)
- [A copy of a run's folder lost its epochs to the original's later ones](copy-meets-the-originals-stores.md)
- [A copy of a run's folder shared the original's backup and machines](copy-shares-machines-and-backup.md)
- [A copy of hard links trained into its original](hard-linked-copy.md)
- [A copy that had trained as far as its moved original took that one's records](copy-that-has-trained-as-far.md)
- [A copy that seemed to be training took its original's backup](copy-that-seems-to-train-takes-the-backup.md)
- [A copy was refused for an etcd that it would not use](copy-refused-for-an-unused-etcd.md)
- [A copy whose original had moved took that one's later epochs in place of its own](copy-whose-original-has-moved.md)
- [A count in an object that a library returns was not seen](state-in-a-returned-object.md)
- [A crowded link was told as a stall of etcd](crowded-link-blames-etcd.md)
- [A detached Ray run was given back in the middle of its last backup](ray-collector-cuts-the-backup-short.md)
- [A detached run dropped its plan for the survivors](plan-for-the-survivors-is-dropped.md)
- [A detached run dropped the tiles that its new plan needed](own-plan-drops-needed-tiles.md)
- [A download ignored SIGTERM and Ctrl-C](download-ignores-signals.md)
- [A drawn split left held-out pairs among the edges](drawn-split-leaks.md)
- [A drawn split of pairs depended on the order of the vertices](drawn-pairs-follow-row-order.md)
- [A failed run trained on, and commands then went back](failed-run-trains-on.md)
- [A fetch from a leaver that had vanished held the next start up](fetch-from-a-vanished-leaver.md)
- [A finished run's backup passed while it lacked kept epochs](incomplete-backup-passes.md)
- [A flipped bit in a sender's graph was first laid to the receiver (open)](flipped-graph-laid-to-the-receiver.md)
- [A folder gave an old epoch as the latest after another had gone on with its run](first-folder-taken-for-a-twin.md)
- [A folder took a backup whose run was on another host](backup-taken-from-another-host.md)
- [A frozen etcd was first called a cut in the network](frozen-etcd-called-a-cut.md)
- [A full backup stayed full after `keep_epochs` was lowered](full-backup-never-recovers.md)
- [A full backup stayed full if it was a bucket, or the run had finished](full-bucket-or-finished-run.md)
- [A hand-over filled the workers' disks for good](hand-over-fills-disks.md)
- [A header `V1` above the ids `P0` and `P1` was refused](header-like-its-ids.md)
- [A job that kept all its epochs was accepted, and filled its disks](all-epochs-fill-the-disks.md)
- [A killed `from_arrays` left a hidden copy of its arrays](python-leaves-its-arrays.md)
- [A killed import to a bucket left its folder for good](killed-import-leaves-its-folder.md)
- [A killed local run waited for its emulated machines](killed-local-run-cannot-move.md)
- [A label of -999 was trained on](minus-999-is-a-target.md)
- [A label that was unknown throughout a split counted as an F1 of 0](macro-f1-counts-unknown-labels.md)
- [A lasting cut between two machines stalled a run for good](lasting-cut-stalls-for-good.md)
- [A later `train` waited again for a machine that `--gone` had named](gone-machine-awaited-again.md)
- [A layer called `decoder` was taken for DistMult's rows](own-decoder-taken-for-distmult.md)
- [A link run refused another metric, and named only its loss](metric-changes-the-loss-of-links.md)
- [A log of over 4 kB hid every standstill of `train` itself](long-log-hides-a-standstill.md)
- [A loss of pairs with k terms got k times its gradient](link-loss-with-several-terms.md)
- [A lost member of etcd was tried for ever on one bad spare](etcd-member-tried-on-one-spare.md)
- [A lost rack took both copies of its tiles](lost-rack-takes-tiles.md)
- [A lower `save_every` removed epochs that were to be kept](lower-save-every-removes-epochs.md)
- [A machine that had left with notice was waited for after a blackout](leaver-awaited-after-a-blackout.md)
- [A machine whose processes kept being killed held the run up for good, and `status` said `training`](processes-that-keep-being-killed.md)
- [A machine with another job's epochs took a run over](old-disk-of-another-job.md)
- [A mended dataset was never served](mended-source-never-served.md)
- [A mistyped `--gone` or `listen` had no effect, and two runs had the same metrics](words-that-had-no-effect.md)
- [A momentum of zero cleared the velocity](momentum-of-zero.md)
- [A nearly full disk kept no local shards, in silence](full-disk-ends-local-shards.md)
- [A new folder attached to a run under other ids and classes](attaching-under-other-names.md)
- [A new graph's numbers were taken for the run's](new-graphs-numbers-taken-for-the-runs.md)
- [A notice ignored the scheduler's deadline](notice-ignores-the-schedulers-deadline.md)
- [A notice left etcd with two members while a third caught up](notice-leaves-two-members.md)
- [A pipe in a backup hung commands](pipe-in-a-backup.md)
- [A redo trained through a lost epoch without saving it](redo-skips-lost-epoch.md)
- [A refusal did not say that `ulimit` had set the nodes' cap](refusal-hides-the-shells-limit.md)
- [A refused Python job replaced the run's module](refused-python-job-replaces-the-module.md)
- [A refused attach removed a live run's claim on its backup](refused-attach-drops-the-claim.md)
- [A refused command claimed the backup, or left half a restore](refused-run-keeps-the-backup.md)
- [A renewed certificate for etcd was never read](etcd-renewed-certificate.md)
- [A repeated header `0,1` became an edge](repeated-header-of-numbers.md)
- [A requeue that shifted the machines' names filled their scratch disks](slurm-former-stores-fill-the-scratch.md)
- [A restore on healthy machines gave up epochs that they still had](restore-gives-up-held-epochs.md)
- [A restore on machines with other names never made epoch 0 again](restore-ends-without-epoch-0.md)
- [A resumed import missed that its source had changed](changed-source-resumed.md)
- [A resumed run would have compared scores of two definitions](best-epoch-across-definitions.md)
- [A run ended well with a backup that could never work](backup-that-can-never-work.md)
- [A run paused in silence after a crowded link had cleared](pause-after-a-crowded-link.md)
- [A run that began without epoch 0 or its best never passed `verify`](from-without-epoch-0.md)
- [A run that had failed while detached tried again](detached-failure-forgotten.md)
- [A run that had gone from four machines to two waited for ever for the other two](waits-for-machines-given-back.md)
- [A run that had lost its latest epoch could not move to another launcher](lost-epoch-bars-another-launcher.md)
- [A run that harmful rounding ended could lack the last sound epochs](sound-epochs-before-harm.md)
- [A run that was copied onto a longer one gave that one's weights](run-copied-onto-another.md)
- [A run with a lower `keep_epochs` filled its new machines' disks with older epochs](older-epochs-fill-new-disks.md)
- [A second `train` of the same job did not stop the first](two-trains-of-one-job.md)
- [A short run `--from` thousands of kept epochs ends before they are copied (open)](from-ends-before-its-copies.md)
- [A slip in a bucket's settings was a panic](bucket-settings-panic.md)
- [A slow link or one reset connection ended all use of a bucket](slow-or-reset-bucket.md)
- [A slow or long backup was called silent](slow-backup-called-silent.md)
- [A snapshot of a run's folder passed for the folder itself](snapshot-taken-for-its-original.md)
- [A spare from another rack took the traffic between racks past the plan's bound](spare-passes-the-bound-between-racks.md)
- [A spare got no tiles once the bucket had lost them](bucket-has-no-spare-tiles.md)
- [A spare with a full disk was waited for as the third holder](full-spare-awaited-as-third-holder.md)
- [A stored run was refused for want of room for third holders](third-holder-refuses-stored-runs.md)
- [A stored run without a velocity was called corrupt](stored-run-without-velocity.md)
- [A test could take the port of another's agent](tests-shared-ports.md)
- [A test's reference ran out of time in the whole suite](slow-reference-in-the-suite.md)
- [A trained copy or an export was not the module](copy-and-export.md)
- [A waiting Slurm job trained its old job over a run that had changed launchers](slurm-job-outlives-a-change-of-launcher.md)
- [A warm-up in unseen state never ended](warm-up-in-unseen-state.md)
- [A write through NumPy that changes no number raises no error](write-through-numpy.md)
- [After Ray has given every host another name, the folder's `status` reaches no machine (open)](ray-permuted-names.md)
- [After a blackout, `predict` refused a finished run as still training](predict-after-a-blackout.md)
- [After a blackout, a failed run was called `training` for 5 s](failed-run-called-training.md)
- [After a cut collection, a run left the machines that had its epochs](cut-collection-leaves-the-machines.md)
- [After a killed restore, a new run pruned the backup](cut-restore-destroys-the-backup.md)
- [After a restore, `verify` missed an older epoch that the backup had damaged](restore-misses-a-damaged-epoch.md)
- [After an upgrade, a detached run stopped at its nodes' cap](outgrown-plan-with-no-train.md)
- [After an upgrade, a new `scratch` under Ray was refused with advice that led in a circle](ray-upgrade-advice-in-a-circle.md)
- [After an upgrade, nothing could reach a detached Ray run](upgrade-strands-a-ray-run.md)
- [Agents that a run had left vouched for an old epoch](left-agents-vouch.md)
- [An agent of the last release trained a new run with its old bits](old-agent-trains-a-new-run.md)
- [An agent that was elected a second time had a coordinator that could not write](elected-again-cannot-write.md)
- [An appended zip archive kept only its last chunk](appended-zip.md)
- [An assignment that a full disk refused was never written](assignment-never-written.md)
- [An earlier version's datasets kept their leaks and low scores in silence](older-datasets-mislead.md)
- [An elected machine whose agent kept being killed kept its slot](elected-agent-keeps-being-killed.md)
- [An emptied folder passed for the run that it had held](emptied-folder-keeps-its-spares.md)
- [An error of reading made a run forget what it had inherited](read-error-forgets-inheritance.md)
- [An id first seen with an exponent became two vertices](exponent-first.md)
- [An import lost its folder, or could not publish from it](import-loses-its-folder.md)
- [An import that came too late left its reservation](late-import-leaves-its-reservation.md)
- [An import threw its work away after passing faults](import-discards-its-work.md)
- [An interrupted `export` leaves hidden files (open)](interrupted-export-leaves-drafts.md)
- [An old image of a folder passed beside a backup that knew better](old-image-ignores-the-mark.md)
- [An older kept epoch was lost with its two holders](older-epochs-lost-with-two-holders.md)
- [An unreadable shard was never restored, and hid its neighbours](unreadable-shard-never-restored.md)
- [An unrelated key ended an import from a bucket](unrelated-key.md)
- [Another `eval_every` ended a run at its best epoch](patience-ends-improving-run.md)
- [Any 400 from a site's etcd counted as a refused login](etcd-400-taken-for-a-login.md)
- [Arguments beside `x_dict` were left out or made up](arguments-beside-x-dict.md)
- [Attaching to 128 machines flooded `train`](attaching-floods-train.md)
- [Attaching with a changed job dropped two warnings](attaching-drops-warnings.md)
- [Beside `predict`, machines with empty or old disks vouched for an old epoch](predict-lets-empty-machines-vouch.md)
- [Bytes between racks passed the plan's bound if each stage had a rack](bound-between-racks-of-stages.md)
- [Bytes on their way from and to a bucket were not checked](remote-pieces-unchecked.md)
- [Doubtful labels, row numbers and headers were taken at face value](tables-taken-at-face-value.md)
- [Draws and filters on edges went wrong](draws-and-filters-on-edges.md)
- [Dropout was left out of a trace](dropout-left-out.md)
- [Empty sets became a class](empty-sets.md)
- [Epochs that a restore had given up were still waited for](given-up-epochs-awaited.md)
- [Every release was 0.1.0](one-version-for-all-releases.md)
- [Harmful rounding in a few rows was saved for up to 15 batches](harm-outside-the-sample.md)
- [Harmful rounding of gradients, or only in evaluation, passed the guard](harm-in-gradients-and-evaluation.md)
- [Ids of 16 digits that were written with `.0` became two vertices](long-ids-with-a-point.md)
- [Import believed its own scratch files](import-trusts-its-scratch.md)
- [Import let other users read ids and datasets](import-opens-data-to-others.md)
- [Import overwrote or removed the user's own files](import-overwrites-users-files.md)
- [Import passed `--memory`](import-passes-its-cap.md)
- [Import took another program's folder for a dataset](import-replaces-anothers-index.md)
- [Import took more disk, memory and traffic than its page said](import-passes-its-room.md)
- [Import's refusals named the wrong cause](import-names-wrong-cause.md)
- [Import's workers got too little from Slurm, and nothing from Ray's autoscaler](import-workers-and-schedulers.md)
- [Importing `rev_` types again changed nothing on agents](imported-again-on-agents.md)
- [Importing again after an upgrade destroyed a run's dataset](import-replaces-older-dataset.md)
- [Importing again changed an earlier dataset's seal or names unasked](import-changes-a-seal.md)
- [In a hidden partition, a run got two Slurm jobs](slurm-hidden-partition.md)
- [In a stall, `verify` passed without reading the best epoch](verify-skips-epochs-in-a-stall.md)
- [In int8, a sum's small terms were rounded to nothing, unseen](weak-edges-rounded-away.md)
- [K6, K43: One file server under several names counted as several disks](file-server-under-other-names.md)
- [K83: `train` kept threads and sockets for machines that were gone](backup-calls-lost-machines.md)
- [K9: The log skipped an epoch whose record had rotted on every machine](log-skips-a-rotten-record.md)
- [Learned embeddings were lost with any two neighbours](embeddings-lost-with-ring-partners.md)
- [Lines that are no rows became edges](lines-that-are-no-rows.md)
- [Listed learning rates were in no budget](listed-rates-in-no-budget.md)
- [Listed names were cut at their commas, and escaped quotes garbled ids](names-cut-at-commas.md)
- [Lists that pandas had saved gave other labels](saved-lists-give-other-labels.md)
- [Machines that a run had left rewrote its backup](left-machines-rewrite-the-backup.md)
- [Machines that had gone hid a lack of tiles](gone-machines-hide-lack-of-tiles.md)
- [Machines that had left counted as heirs](departed-machines-count-as-heirs.md)
- [Machines that were replaced long ago made commands refuse](replaced-machines-make-commands-refuse.md)
- [Machines were let go with an epoch in their local shards](collection-ignores-local-shards.md)
- [Machines with no keys for a bucket gave an error that named no cause](keyless-machine-names-no-cause.md)
- [Machines with notice left a failed run with its epochs](failed-run-hands-nothing-over.md)
- [Machines with notice left with the only copies of tiles](notice-takes-the-last-tiles.md)
- [Made-up counts became a model's numbers](made-up-counts.md)
- [Many machines never got into a site's etcd](etcd-logins-never-finish.md)
- [More headers and outdated parts became edges](more-lines-as-edges.md)
- [Moved back onto hosts where it had trained, a detached Ray run went back by itself](ray-run-goes-back-on-former-hosts.md)
- [Neighbours with notice sent all their shards through one machine](notice-funnels-shards.md)
- [New credentials ended the backup](renewed-credentials-end-the-backup.md)
- [New guards refused sound tables](sound-tables-refused.md)
- [Newcomers outvoted the machines that stayed after a notice](newcomers-outvote-those-that-stay.md)
- [Odd ids and ordinary parts were misread](odd-ids-and-parts.md)
- [One Ctrl-C did not end the reading of a finished run's backup](ctrl-c-while-a-backup-is-read.md)
- [One `predict` stranded a run that had finished while detached](predict-strands-a-finished-run.md)
- [One bad file made a whole backup useless](one-file-loses-the-backup.md)
- [One column got two roles](column-with-two-roles.md)
- [One file that hung ended all checks on its machine](hung-file-ends-scrubbing.md)
- [One flipped bit in the log invented an epoch](log-invents-an-epoch.md)
- [One large row, or one that was not finite, blinded the guard on rounding](one-row-blinds-the-guard.md)
- [One lost epoch ended all of `recompute_every`'s checks](lost-epoch-ends-all-checks.md)
- [Outdated or unfinished parts of other systems' tables were imported](outdated-parts-imported.md)
- [Parts ignored the umask, and went into a stranger's folder](parts-modes-and-owner.md)
- [Parts of a source were left out in silence](source-left-out-in-silence.md)
- [Planning a deep model was told as a stall](deep-model-plans-as-a-stall.md)
- [Probabilities were taken for logits](second-sigmoid-or-softmax.md)
- [PyG's `rev_` types made an undirected graph count as directed](rev-types-count-as-directed.md)
- [Python dropped the warnings of a command that it stopped](python-drops-last-warnings.md)
- [Python lost an interrupt, a run and its binary](pythons-surroundings.md)
- [Python took failures for success where SIGCHLD was ignored](ignored-sigchld.md)
- [Resuming a stopped run of 1,000 nodes told of a lost coordinator](false-stall-on-resuming.md)
- [Readers failed as a healthy run removed their epoch](epoch-removed-under-reader.md)
- [Resuming under Slurm erased the last good copy of a shard](mirror-loses-good-shards.md)
- [Rot in a backup or in `kept/` was never mended](rot-in-backup-or-kept-stays.md)
- [Saves are over 10 s apart while a machine runs a tenth of the time (open)](saves-far-apart-on-a-slow-machine.md)
- [Saving stopped with no stall for a spare that had no room for one copy](silent-stall-for-a-small-spare.md)
- [Scores and embeddings were invented](invented-scores-and-embeddings.md)
- [Shards on Ray's former hosts were never used](ray-former-hosts-shards.md)
- [Slips of the processor passed where 075f0b3 had caught them](slips-in-entry-wise-work.md)
- [Sound copies were logged as repaired](sound-copies-logged-as-repaired.md)
- [Sound modules were refused](sound-modules-refused.md)
- [Spare tiles were given up after ten tries](spare-tiles-given-up.md)
- [`status` went back after machines that were once named as gone had trained on](gone-machines-that-came-back.md)
- [With `https_proxy` set, no run on several machines saved anything](proxy-parts-etcd.md)
- [Tests rested on how fast a busy host measured](tests-rested-on-measured-speeds.md)
- [The agents of a Slurm prediction trained the run on](slurm-pass-trains-on.md)
- [The areas of links depended on the vertices' order, and on `eval_negatives`](link-areas-follow-vertex-order.md)
- [The backup of a `--from` run passed `verify`, and could not be restored](backup-of-inherited-epochs.md)
- [The backup of a moved project served a wrong epoch](moved-backup-misses-the-mark.md)
- [The best epoch lost its third holder for good](best-epoch-loses-third-holder.md)
- [The check against torch was skipped in silence](check-against-torch-skipped.md)
- [The doubt of -999 refused sound tables](nines-refused-wrongly.md)
- [The guard passed a model that magnifies the usual rounding](magnified-rounding.md)
- [The last machine did not train on with newcomers](leavers-forgotten-by-the-next-coordinator.md)
- [The last machine lost etcd's quorum when `train` ended](last-machine-needs-the-submitter.md)
- [The last machine to be shut down takes etcd with it](last-machine-takes-etcd.md)
- [A leaver counted on the vote of a `train` that had just ended](leaver-counts-on-a-dead-member.md)
- [A leaver took an epoch's third holder with it while the only successor hung (open)](leaver-takes-the-third-holder.md)
- [Machines that joined during an election stalled a detached run for good](newcomers-outvote-the-witnesses.md)
- [An old disk from when etcd had one member ran a second etcd](old-disk-runs-a-second-etcd.md)
- [After a blackout, a member of etcd may vote from an old disk](../old-members-after-a-blackout.md)
- [The loss of Ray's head ended `train`, and no stall was logged](ray-head-loss-ends-train.md)
- [The page listed accuracies as ROC-AUC](page-lists-another-metric.md)
- [The page showed a plan that had trained nothing](plan-that-trained-nothing.md)
- [The precision that the guard on rounding advised ended the new run too](advised-precision-fails-again.md)
- [The tests of same bits starved each other](same-bits-tests-starve-each-other.md)
- [The time left was over ten times too short](false-time-left.md)
- [The trial of arithmetic missed the operators of large models](trial-misses-large-models.md)
- [Thousands of kept epochs crashed agents, and outlasted a notice](thousands-of-kept-epochs.md)
- [Three more ways to lose an import's work](import-deletes-sound-work.md)
- [Two cases of wrong rates under a scheduler](scheduled-rates.md)
- [Two imports to one prefix ruined each other](two-imports-one-prefix.md)
- [Two machines that came back together ran their old etcd, and never asked the one that they joined](returning-pair-runs-its-old-etcd.md)
- [Two notices took etcd's quorum](notices-take-the-quorum.md)
- [Two places in a bucket shared one local folder](prefixes-share-a-folder.md)
- [Under Ray a new `scratch` was ignored, and the run was later called lost](ray-ignores-a-new-scratch.md)
- [Under Ray, Ctrl-C on hosts with old disks gave the run up at an old epoch](ray-stop-forgets-former-hosts.md)
- [Under Ray, `export` doubted the latest epoch and named no host](ray-export-names-no-host.md)
- [Under Ray, a new `scratch` called the run lost if Ray reserved other hosts](ray-new-scratch-on-other-hosts.md)
- [Under Ray, an agent that had notice never came back](ray-agent-never-returns.md)
- [Under Slurm, a backup landed on a compute host](slurm-backup-on-a-compute-host.md)
- [Under Slurm, a one-way cut of the script's host was laid to a healthy machine (open)](slurm-one-way-cut-of-the-batch-host.md)
- [Under Slurm, a spare that had taken over logged no stall](spare-logs-no-stall.md)
- [Under Slurm, no epochs were logged while the batch host was away](no-epochs-logged-without-the-batch-host.md)
- [Under Slurm, results stayed on a compute host](slurm-results-on-a-compute-host.md)
- [Under Slurm, the count of stalled seconds could fall](slurm-stalled-seconds-fall.md)
- [Upgraded agents locked away a run whose bits had changed](upgraded-agents-lock-a-run-away.md)
- [What a maximum of messages is told was in no plan](told-rows-of-a-maximum.md)
- [With BatchNorm, the first epoch sent more than the plan's bound](first-epoch-passes-the-bound-on-bytes.md)
- [With a full backup, `train` never ended](full-backup-never-ends-train.md)
- [With no backup, a first folder gave its own last epoch as the latest](first-folder-with-no-backup.md)
- [With quick epochs and no spare, a notice ran to its end](notice-never-ends-with-quick-epochs.md)
- [With the user's decoder, a known pair's reverse counted as unknown](own-decoder-ignores-reverses.md)
- [With the user's decoder, a vertex of the tails' kind had no partners](own-decoder-gives-tails-no-partners.md)
- [Withheld labels were read as class 0](withheld-labels-read-as-zero.md)
- [Workers that left a finished run were taken for the other side of a cut](leavers-taken-for-a-split.md)
- [`--from` a run that is training failed, or dropped the best epoch](from-a-training-run.md)
- [`--from` and a restore accepted a dataset with other ids](other-names-on-from-and-restore.md)
- [`--from` failed on a backup whose newest epoch was damaged](from-a-damaged-backup.md)
- [`--from` left kept epochs out](from-drops-kept-epochs.md)
- [`--from` refused a backup that lacked one older epoch, or left a hole that failed `verify`](from-and-a-missing-older-epoch.md)
- [`--from` refused what Stratum advises, and allowed what it should not](from-refuses-sound-jobs.md)
- [`--from` went on from a removed run of the same path](from-a-removed-run.md)
- [`--gone` took any IP address](gone-takes-any-address.md)
- [`--missing-label 999` missed `999.0`](missing-label-misses-its-float.md)
- [`--quotes escaped` dropped backslashes](dropped-backslashes.md)
- [`disjoint_train_ratio` left a rare type unlearned in silence](disjoint-ratio-leaves-a-type-unlearned.md)
- [`export --parts` left out a tensor whose name had rotted](parts-drop-a-tensor.md)
- [`export` did not put good shards together](export-ignores-good-shards.md)
- [`export` never asked Ray's former hosts for a record](export-skips-former-hosts-records.md)
- [`from_tables` gave one relation another's rows](frames-swapped.md)
- [`parts.json` vouched for another epoch's rows](parts-index-of-other-rows.md)
- [`predict` and torch disagreed on a new graph with other arrays](new-graph-with-other-arrays.md)
- [`predict` erased the failure of a detached run](predict-erases-a-failure.md)
- [`predict` in a run's first folder took the backup from its second](predict-takes-the-backup.md)
- [`predict` of a Slurm run always failed on NFS](slurm-predict-fails-on-nfs.md)
- [`predict` passed on rows that a disk had damaged](damaged-predictions.md)
- [`predict` sent a file that a stranger's run folder named](predict-sends-a-named-file.md)
- [`predict` waited for ever for a machine that had left](pass-waits-for-a-machine-that-left.md)
- [`reference --from` took the epoch of another run](reference-from-another-run.md)
- [`status --join` knew no lag beside an attached `train`](joined-status-knows-no-lag.md)
- [`status` briefly reported a cut that was none](status-calls-a-return-a-cut.md)
- [`status` could not tell how a backup stood](status-of-a-backup.md)
- [`status` gave up just as the election that it had waited for ended](status-gave-up-after-the-election.md)
- [`status` vouched for epoch 0 in a folder that had yet to attach](attaching-folder-says-epoch-0.md)
- [`train` deleted the user's `.backup/`](train-deletes-hidden-backup-folder.md)
- [`train` never found a run whose machines had all been replaced](train-never-finds-replaced-machines.md)
- [`train` never mended a backup that took over 30 s to read](large-backup-never-mended.md)
- [`train` on a failed run got the old failure, with no new try](retry-gets-the-old-failure.md)
- [`train` refused its own job if an earlier release had submitted it, and gave a renamed one a second](slurm-job-of-an-earlier-release.md)
- [`train` submitted a job beside a waiting one of the user's own script](slurm-own-script-gets-a-second-job.md)
- [`ulimit -v` hung a run, and `renice` ended one](limits-of-the-shell.md)
- [`verify` called a copy corrupt while it was being removed](surplus-copy-called-corrupt.md)
- [`verify` failed on a run that was restored from a backup that lagged](verify-after-a-lagging-backup.md)
- [`verify` misjudged backups](verify-misjudges-a-backup.md)
- [`verify` never ended while one disk hung](verify-waits-for-a-hung-disk.md)
- [`verify` vouched for an epoch that was not yet saved](verify-ahead-of-status.md)

## A study's second run

- [S1: First weights were matched by position](weights-by-position.md)
- [S2: `to_pyg()` knew the run's graph by its count of edges](to-pyg-guesses-the-graph.md)
- [S3: Pairs that were labelled 0 became true pairs](measured-negatives-become-pairs.md)
- [S4: New partners were edges already](partners-are-edges.md)
- [S5: The tracer crashed on lazy objects](tracer-crashes-on-lazy-objects.md)

## The large run

- [SeaweedFS compressed second copies, and ran out of memory](second-copies-are-compressed.md)

## Import on all threads

- [Codes that are one number became one class](codes-that-are-one-number.md)

## Sums on arrival

- [An exchange ended with rows unfinished](rows-left-unfinished.md)

## The twentieth check

- [A machine that makes epochs six times as long is not named (open)](slow-machine-not-named-again.md)
