"""No run is taken for another, whatever becomes of its path, its credentials or its command."""

import itertools
import json
import os
import shutil
import signal
import zlib
from pathlib import Path

import numpy as np
import pytest
import torch
from safetensors.numpy import load_file
from torch_geometric.nn import GraphSAGE

import graphs
import stratum
from faults import status
from harness import Job, Lab, Run, grid, held_port, kill_with_descendants, wait_until
from sites import MANUAL
from stratum._job_file import drafted
from table_files import import_with_ids
from test_backup import epochs_in, job_with, status_once_known
from test_backup_damage import HARMS, code_of, flip, shard_of, trained
from test_foreign_runs import forge_assignment
from test_from import contents, reference_from, successor
from test_passes import end, job_by_hand, join
from test_recompute import forge


def test_its_backup_outlives_new_credentials_and_a_move_and_is_no_copys(lab: Lab) -> None:
    job, backup = trained(lab)
    shutil.rmtree(job.run.folder / "credentials")
    lab.train(job.update(training={"epochs": 8}))
    copy = successor(lab, job, 10)
    shutil.copytree(job.run, copy.run)
    assert "is a copy of the run" in lab.stratum("train", copy, code=2).stderr
    assert epochs_in(backup)[-1] == 8
    shutil.rmtree(job.run)
    lab.train(copy)
    assert epochs_in(backup)[-1] == 10

    lab.stratum("train", job.update(training={"epochs": 11}), "--redo-lost-epochs")
    assert "belongs to another run" in lab.stratum("train", copy, code=2).stderr
    lag = status(lab, copy.run)["backup"]
    assert (lag["error"], lag["epochs_behind"]) == ("it belongs to another run", None)
    lab.stratum("train", copy.update(training={"epochs": 11}), "--redo-lost-epochs")
    shutil.rmtree(job.run)
    shutil.copytree(copy.run, job.run)
    lab.stratum("train", job, "--redo-lost-epochs")
    assert status(lab, copy.run)["backup"]["error"] == "it belongs to another run"


def test_a_copy_of_a_folder_leaves_the_originals_machines_alone(lab: Lab) -> None:
    job = job_by_hand(lab)
    join(lab, job, train := lab.start("train", job), "ab")
    train.finish()
    copy = successor(lab, job, 8)
    shutil.copytree(job.run, copy.run)
    assert "is a copy of the run" in lab.stratum("train", copy, code=2).stderr
    shutil.rmtree(copy.run.folder / "credentials")
    lab.train(copy.update(cluster={"launcher": None, "listen": None}))
    assert [status(lab, it.run)["epoch"] for it in (job, copy)] == [6, 8]


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_so_does_a_snapshot_that_has_its_inode(lab: Lab) -> None:
    job = job_by_hand(lab)
    join(lab, job, train := lab.start("train", job), "ab")
    train.finish()
    copy, files = successor(lab, job, 8), shutil.copytree(job.run, lab.fresh("files"))
    copy.run.folder.mkdir()
    script = "for it in $1 $2; do mount -t tmpfs x $it; cp -a $0/. $it; done; $3 train $4"
    apart = ["unshare", "--mount", "sh", "-ec", script, files, job.run, copy.run]
    assert "is a copy of the run" in lab.run(*apart, lab.binary, copy, code=2).stderr


def test_a_killed_run_that_is_copied_onto_a_longer_one_is_refused(lab: Lab) -> None:
    new = lab.job(lab.dataset(graphs.messy()), **grid(2, 1))
    old = successor(lab, new, 12, optimizer={"lr": 0.001})
    for job in (old, new):
        shutil.copytree(lab.train(job), mixed := lab.folder / "mixed", dirs_exist_ok=True)
    lines = (log := mixed / "events.jsonl").read_text().splitlines(keepends=True)
    log.write_text("".join(it for it in lines if '"finished"' not in it))
    assert "of another job" in lab.stratum("export", mixed, "out", code=2).stderr


def fail_if_a_mixture_gives_the_old_weights(lab: Lab, old: Job, new: Job) -> None:
    """Copies one run onto the copy of another. `export` may refuse that, or give the new run's."""
    own, others, mixed = lab.export(new.run), lab.export(old.run), lab.fresh("mixed")
    assert any((own[name] != others[name]).any() for name in own)
    for job in (old, new):
        lab.run("cp", "-aT", job.run, mixed)
    # Where the stores differ on an epoch, the first to answer wins: the old run's 7 times in 10.
    for _ in range(100):
        if code_of(lab, "export", mixed, out := lab.fresh("weights", ".safetensors")) != 0:
            continue
        given = load_file(out)
        if all((given[name] == others[name]).all() for name in others):
            pytest.fail("it gives the other run's weights")
        np.testing.assert_equal(given, own)


def test_a_mixture_with_as_long_a_run_of_real_machines_gives_no_other_weights(lab: Lab) -> None:
    lab.train(new := lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    old = successor(lab, new, 6, optimizer={"lr": 0.001}, cluster=MANUAL)
    agents = join(lab, old, train := lab.start("train", old), "ab")
    train.finish()
    end(*agents)
    fail_if_a_mixture_gives_the_old_weights(lab, old, new)


def test_a_mixture_of_one_job_from_two_runs_gives_no_other_weights(lab: Lab) -> None:
    first = lab.job(lab.dataset(graphs.messy()), training={"epochs": 2}, **grid(2, 1))
    second = successor(lab, first, 2, optimizer={"lr": 0.001})
    old, new = successor(lab, first, 12), successor(lab, first, 6)
    for job, origin in ((old, first), (new, second)):
        lab.stratum("train", job, "--from", lab.train(origin))
    fail_if_a_mixture_gives_the_old_weights(lab, old, new)


def test_a_mixture_whose_new_run_was_killed_gives_no_other_weights(lab: Lab) -> None:
    lab.train(new := lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    lab.train(old := successor(lab, new, 12, optimizer={"lr": 0.001}))
    started = len(new.run.events("node_started"))
    # It saves nothing more, so it is the shorter whenever it is killed.
    train = lab.start("train", new.update(training={"epochs": 10**9, "save_every": 10**9}))
    train.wait_for("a node", lambda: new.run.events("node_started")[started:])
    train.kill()
    train.wait()
    lab.close()
    fail_if_a_mixture_gives_the_old_weights(lab, old, new)


def rewrite_manifests(run: Run, since: int, **fields: str | None) -> None:
    for path in run.folder.glob("**/epochs/*/manifest"):
        if int(path.parent.name) >= since:
            text = json.dumps(json.loads(path.read_text().partition(" ")[2]) | fields)
            path.write_text(f"{zlib.crc32(text.encode()):08x} {text}\n")


def break_log_off(run: Run, epoch: int) -> None:
    """As if `train` had been killed once it had logged that epoch."""
    lines = (log := run.folder / "events.jsonl").read_text().splitlines(keepends=True)
    events = [(it["event"], it.get("epoch")) for it in map(json.loads, lines)]
    log.write_text("".join(lines[: events.index(("epoch_saved", epoch)) + 1]))


def test_nor_does_one_of_a_release_that_named_no_lineage(lab: Lab) -> None:
    lab.train(new := lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    lab.train(old := successor(lab, new, 12, optimizer={"lr": 0.001}))
    for job in (old, new):
        rewrite_manifests(job.run, 0, lineage=None)
    break_log_off(new.run, 6)
    fail_if_a_mixture_gives_the_old_weights(lab, old, new)


ALIKE = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="nothing tells them apart"
)


@pytest.mark.parametrize("is_killed", [False, pytest.param(True, marks=ALIKE)])
def test_nor_one_of_that_release_whose_runs_differ_only_in_their_origin(
    lab: Lab, is_killed: bool
) -> None:
    first = lab.job(lab.dataset(graphs.messy()), training={"epochs": 2}, **grid(2, 1))
    second = successor(lab, first, 2, optimizer={"lr": 0.001})
    old, new = successor(lab, first, 12), successor(lab, first, 6)
    for job, origin in ((old, first), (new, second)):
        lab.stratum("train", job, "--from", lab.train(origin))
        rewrite_manifests(job.run, 0, lineage=None)
    if is_killed:
        break_log_off(new.run, 6)
    fail_if_a_mixture_gives_the_old_weights(lab, old, new)


def test_a_reference_that_is_mixed_with_another_or_with_a_run_is_refused(lab: Lab) -> None:
    new = lab.job(lab.dataset(graphs.messy()), **grid(2, 1))
    old = successor(lab, new, 12, optimizer={"lr": 0.001})
    lab.export(reference := lab.reference(new))
    for other in (lab.reference(old), lab.train(old)):
        mixed = lab.fresh("mixed")
        for run in (other, reference):
            lab.run("cp", "-aT", run, mixed)
        assert "of another job" in lab.stratum("export", mixed, "out", code=2).stderr


def test_nor_one_with_a_run_that_ended_before_the_inherited_epochs_do(lab: Lab) -> None:
    lab.train(first := lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    lab.stratum("train", new := successor(lab, first, 8), "--from", first.run)
    tables = grid(3, 1, machines=3) | {"optimizer": {"lr": 0.001}, "training": {"epochs": 5}}
    for run in (lab.train(lab.job(lab.dataset(graphs.messy()), **tables)), new.run):
        lab.run("cp", "-aT", run, mixed := lab.folder / "mixed")
    assert "of another job" in lab.stratum("export", mixed, "out", "--epoch", 5, code=2).stderr


def test_unlogged_epochs_count_though_a_later_build_has_called_the_job_otherwise(lab: Lab) -> None:
    run = lab.train(lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    rewrite_manifests(run, 6, job="another name")
    break_log_off(run, 5)
    assert "wrote epoch 6" in lab.start("export", run, "out").finish()


@pytest.mark.parametrize("machines", [2, 3])
def test_a_run_that_is_copied_onto_a_longer_one_is_refused(lab: Lab, machines: int) -> None:
    dataset, tables = lab.dataset(graphs.messy()), grid(machines, 1, machines=machines)
    old = lab.job(dataset, training={"epochs": 12}, optimizer={"lr": 0.001}, **tables)
    new = lab.job(dataset, **grid(2, 1))
    mixed = successor(lab, new, 14)
    for job in (old, new):
        shutil.copytree(lab.train(job), mixed.run, dirs_exist_ok=True)
    for command, *rest in (["status"], ["export", "out"], ["verify"], ["predict", "out.npy"]):
        assert "of another job" in lab.stratum(command, mixed.run, *rest, code=2).stderr
    assert "of another job" in lab.stratum("train", mixed, code=2).stderr


def test_a_copy_of_hard_links_trains_apart_from_its_original(lab: Lab) -> None:
    lab.train(job := lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    shutil.copytree(job.run, (copy := successor(lab, job, 12)).run, copy_function=os.link)
    lab.train(copy)
    for run, epoch in ((job.run, 6), (copy.run, 12)):
        assert status(lab, run)["epoch"] == run.latest_epoch() == epoch
        lab.stratum("verify", run)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only a start parts the logs")
def test_a_copy_of_hard_links_does_not_follow_a_run_that_trains(lab: Lab) -> None:
    job = lab.job(lab.dataset(graphs.messy()), training={"epochs": 1_000_000}, **grid(2, 1))
    train = lab.start("train", job)
    train.wait_for("an epoch", job.run.latest_epoch)
    # `cp` complains of the files that the run removes meanwhile.
    lab.spawn("cp", "-al", job.run, copy := Run(lab.fresh("copy"))).finish(None)
    copied = copy.latest_epoch()
    assert copied > 0
    train.wait_for("more epochs", lambda: job.run.latest_epoch() > copied + 3)
    if copy.latest_epoch() > copied + 3:
        pytest.fail("the copy's log has epochs that were saved after it was made")


def test_a_strangers_backup_and_folder_choose_no_place(lab: Lab) -> None:
    job, backup = trained(lab)
    forge(job, lr=0.0100001)
    given, run = (it.rename(lab.fresh("given")) for it in (backup, job.run.folder))
    lab.environment["XDG_STATE_HOME"] = str(lab.fresh("state"))
    assert "are not taken" in lab.stratum("predict", given, "out.npy", "--epoch", 6).stderr
    assert "DIFFERS" in lab.stratum("verify", run, "--recompute", 5, code=1).stderr
    assert not backup.exists()


def test_a_restore_that_is_cut_off_passes_for_no_run(lab: Lab) -> None:
    job, backup = trained(lab)
    history, sound = job.run.history(), (shard := shard_of(backup, 4)).read_bytes()
    keys = shutil.move(job.run.folder / "credentials", lab.fresh("keys"))
    shutil.rmtree(job.run)
    shutil.copytree(keys, job.run.folder / "credentials")
    assert "--redo-lost-epochs" in lab.stratum("train", job, code=2).stderr

    HARMS["unreadable"](shard)
    lab.stratum("train", job, "--redo-lost-epochs", code=1)
    for command in (["train", job], ["status", job.run], ["export", job.run, "out"]):
        assert "--redo-lost-epochs" in lab.stratum(*command, code=2).stderr
    shard.unlink()
    shard.write_bytes(sound)
    assert "from epoch 6" in lab.stratum("train", job, "--redo-lost-epochs").stderr
    assert job.run.history() == history


@pytest.mark.parametrize("flag", ["--redo-lost-epochs", "--from"])
def test_a_kill_at_any_step_of_filling_a_folder_loses_nothing(lab: Lab, flag: str) -> None:
    strace = shutil.which("strace") or pytest.skip("strace is not installed")
    old, backup = trained(lab, keep_epochs=1, eval_every=0)
    new, weights = successor(lab, old, 6), lab.export(old.run)
    command = [lab.binary, "train", new, flag]
    if flag == "--from":
        command.append(old.run)
        new.update(training={"backup": None})
    tracer = [strace, "-o", os.devnull, "--follow-forks", "--detach-on=execve", "--trace=/rename"]
    for step in itertools.count(1):
        train = lab.spawn(*tracer, f"--inject=/rename:signal=KILL:when={step}", *command)
        said = train.finish(None)
        if train.returncode == 0:
            break
        assert train.returncode == -signal.SIGKILL, said
        if code_of(lab, "export", new.run, "out") == 0:
            np.testing.assert_equal(lab.export(new.run), weights)
            break
        np.testing.assert_equal(lab.export(Run(backup), "--epoch", 6), weights)
    lab.run(*command)
    assert step > 5 and new.run.history() == old.run.history()
    lab.stratum("verify", new.run)


def test_a_backup_that_can_never_work_is_refused(lab: Lab) -> None:
    first, unused = trained(lab, epochs=0)
    job = successor(lab, first)
    (lab.folder / "link").symlink_to(lab.folder)
    places = {
        first.run.folder: "another run's folder",
        unused: "belongs to another run",
        f"link/{job.run.folder.name}": "outside the run's own",
        f"{job.path}/below": "outside the run's own",
    }
    if os.geteuid() == 0:
        places[lab.planted("backup")] = "another user"
    for place, why in places.items():
        job.update(training={"backup": str(place)})
        assert why in lab.stratum("train", job, code=2).stderr
    keys = {"AWS_ACCESS_KEY_ID": "researcher", "AWS_SECRET_ACCESS_KEY": "secret"}
    with held_port() as address:
        job.update(training={"backup": "s3://graphs/backup"})
        refusal = lab.stratum("train", job, code=2, env=keys | {"AWS_ENDPOINT_URL": address})
    assert "AWS_ENDPOINT_URL" in refusal.stderr and not job.run.folder.exists()

    (odd := lab.folder / os.fsdecode(b"caf\xe9")).mkdir()
    job.update(run=str(job.run.folder), training={"backup": "backup"})
    assert "not UTF-8" in lab.start("train", shutil.copy(job, odd)).finish(2)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_a_read_only_backup_is_refused_only_if_it_has_never_worked(lab: Lab) -> None:
    job, backup = trained(lab)
    moved = successor(lab, job, 7)
    job.run.folder.rename(moved.run)
    (unused := lab.fresh("unused")).mkdir()
    job.update(training={"backup": str(unused)})
    read_only = ["unshare", "--mount", "sh", "-c", 'mount --bind -o ro "$0" "$0" && exec "$@"']
    assert "cannot write" in lab.run(*read_only, unused, lab.binary, "train", job, code=2).stderr
    assert "not completed" in lab.run(*read_only, backup, lab.binary, "train", moved).stderr

    restored = successor(lab, moved)
    restore = [lab.binary, "train", restored, "--redo-lost-epochs"]
    assert "Make it writable" in lab.run(*read_only, backup, *restore, code=2).stderr
    assert not restored.run.folder.exists()


@pytest.mark.skipif(os.geteuid() != 0, reason="naming a host needs root")
def test_a_copy_on_another_host_takes_the_backup_only_when_told(lab: Lab) -> None:
    def train_on(host: str, *flags: str, code: int = 0) -> str:
        there = ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', host]
        return lab.run(*there, lab.binary, "train", job, *flags, code=code).stderr

    job, backup = trained(lab)
    train_on("sharing")
    shutil.copytree(job.run.folder.rename(lab.fresh("unseen")), job.run)
    job.update(training={"epochs": 7})
    assert "may be a copy of the run on sharing" in train_on("other", code=2)
    assert epochs_in(backup)[-1] == 6
    train_on("other", "--redo-lost-epochs")
    assert epochs_in(backup)[-1] == 7


def test_a_run_in_the_jobs_own_folder_leaves_hidden_files_alone(lab: Lab) -> None:
    (notes := lab.folder / "project/.backup/notes").parent.mkdir(parents=True)
    notes.write_text("mine")
    job = job_with(lab, "../backup").update(run=".")
    lab.stratum("train", shutil.copy(job, lab.folder / "project"))
    assert notes.read_text() == "mine" and epochs_in(lab.folder / "backup")[-1] == 6


def test_a_suspended_train_leaves_a_new_run_of_the_same_path_alone(lab: Lab) -> None:
    job = lab.job(lab.dataset(graphs.messy()), training={"epochs": 1_000_000}, **grid(2, 1))
    old = lab.start("train", job)
    old.wait_for("an epoch", job.run.latest_epoch)
    old.send_signal(signal.SIGSTOP)
    moved = Run(job.run.folder.rename(lab.fresh("moved")))
    agents = {it["pid"] for it in moved.events("service_started") if it["role"] == "agent"}
    wait_until("its agents to end", lambda: not agents & {it.pid for it in lab.processes()}, 60)
    shutil.rmtree(job.run, ignore_errors=True)
    before = contents(lab.train(job.update(model={"alpha": 0.9}, training={"epochs": 3})))
    old.send_signal(signal.SIGTERM)
    old.send_signal(signal.SIGCONT)
    assert "lost" not in old.finish(1)
    assert contents(job.run) == before
    lab.export(moved)


def test_a_local_run_that_was_killed_moves_to_machines_and_needs_no_old_keys(lab: Lab) -> None:
    job = lab.job(lab.dataset(graphs.messy()), training={"epochs": 1_000_000}, **grid(2, 1))
    train = lab.start("train", job)
    train.wait_for("an epoch", job.run.latest_epoch)
    lab.close()
    last = status(lab, job.run)["epoch"] + 2
    train = lab.start("train", job.update(cluster=MANUAL, training={"epochs": last}))
    for command in [train, *join(lab, job, train, "ab", "--exit-when-done")]:
        command.finish()
    shutil.rmtree(job.run.folder / "credentials")
    assert status(lab, job.run)["epoch"] == last
    lab.stratum("verify", job.run)


def test_from_takes_all_kept_epochs_or_has_not_begun(lab: Lab) -> None:
    training = {"keep_epochs": "all", "eval_every": 0}
    old = lab.job(lab.dataset(graphs.messy()), training=training, **grid(2, 1))
    lab.train(old)
    new = successor(lab, old, 8, cluster={"memory": "1MB"})
    lab.stratum("train", new, "--from", old.run, code=3)
    assert not new.run.folder.exists()

    layers = {"precision": "int8", "layer_precision": {"convs.0": "int16"}}
    new.update(cluster={"memory": None}, training=layers)
    shards = {it: it.read_bytes() for it in old.run.folder.glob("**/000003/*.safetensors")}
    for shard in shards:
        HARMS["unreadable"](shard)
    assert "epoch 3" in lab.stratum("train", new, "--from", old.run, code=1).stderr
    for command in (["train", new], ["status", new.run]):
        assert "--from" in lab.stratum(*command, code=2).stderr
    for shard, sound in shards.items():
        shard.unlink()
        shard.write_bytes(sound)
    lab.stratum("train", new, "--from", old.run)
    np.testing.assert_equal(*(lab.export(it.run, "--epoch", 1) for it in (old, new)))

    flip(new.run.folder / "kept/epochs/000000/stage-0.safetensors")
    flip(new.run.folder / "kept/ledger")
    lab.stratum("verify", lab.train(new))

    shutil.rmtree(old.run)
    lab.train(old.update(optimizer={"lr": 0.03}))
    assert "has begun already" in lab.stratum("train", new, "--from", old.run, code=2).stderr


def test_errors_of_reading_make_no_run_forget_what_it_inherited(lab: Lab) -> None:
    strace = shutil.which("strace") or pytest.skip("strace is not installed")
    old = lab.job(lab.dataset(graphs.messy()), **grid(2, 1))
    new = successor(lab, old, 7, optimizer={"lr": 0.001})
    lab.stratum("train", new, "--from", lab.train(old))
    files = [f"--trace-path={it}" for it in new.run.folder.rglob("*assignment*")]
    fault = f"--inject=read,pread64:error=EIO:when=1..{len(files)}"
    lab.spawn(strace, "-o", os.devnull, *files, fault, lab.binary, "train", new).finish(None)
    assert "taken over" in lab.stratum("verify", new.run, "--recompute", 6, code=2).stderr


def test_from_a_backup_goes_on_unless_momentum_is_turned_off(lab: Lab) -> None:
    old = job_with(lab, backup := lab.fresh("backup"))
    lab.train(old.update(optimizer={"kind": "rmsprop", "momentum": 0.9, "centered": True}))
    new = successor(lab, old, 8, training={"backup": None}, optimizer={"momentum": 0.0})
    assert "momentum" in lab.stratum("train", new, "--from", old.run, code=2).stderr
    lab.stratum("train", new.update(optimizer={"momentum": 0.5}), "--from", backup)
    assert new.run.history() == reference_from(lab, new, old).history()


def test_a_from_run_is_attached_from_a_new_folder_with_its_own_epochs(lab: Lab) -> None:
    old = lab.job(lab.dataset(graphs.messy()), **grid(2, 1))
    lab.train(old)
    with held_port() as address:
        new = successor(lab, old, 9, optimizer={"lr": 0.001}, training={"backup": "backup"})
        train = lab.start(
            "train", new.update(cluster=MANUAL | {"listen": address}), "--from", old.run
        )
        join(lab, new, train, "ab")
        train.finish()
        weights, keys = lab.export(new.run), lab.fresh("keys")
        new.run.folder.rename(keys)
        shutil.copytree(keys / "credentials", new.run.folder / "credentials")
        lab.train(old.update(training={"epochs": 12}))
        assert "the backup" not in lab.stratum("train", new, "--from", old.run).stderr
    np.testing.assert_equal(lab.export(new.run), weights)


def test_a_dataset_with_other_ids_is_refused(lab: Lab) -> None:
    import_with_ids(lab, "P")
    lab.train(job := lab.job("data", training={"backup": "backup"}, **grid(2, 1)))
    import_with_ids(lab, "Q")
    for command in (
        [job],
        [successor(lab, job, training={"backup": None}), "--from", job.run],
        [successor(lab, job), "--redo-lost-epochs"],
    ):
        assert "ids.txt" in lab.stratum("train", *command, code=2).stderr

    # Machines have no names.json to put into a backup that only they have described.
    job = lab.job("data", training={"backup": "theirs", "epochs": 1_000_000})
    train = lab.start("train", job.update(**grid(3, 1, machines=3, **MANUAL)))
    join(lab, job, train, "abc")
    train.wait_for("an epoch", job.run.latest_epoch)
    train.kill()
    train.wait()
    for written in list(lab.folder.glob("theirs/*/[ri]*.json")):
        written.unlink()
    wait_until("the backup", lambda: list(lab.folder.glob("theirs/*/index.json")))
    lab.close()
    import_with_ids(lab, "P")
    restored = successor(lab, job, 1, cluster={"launcher": None, "listen": None})
    assert "ids.txt" in lab.stratum("train", restored, "--redo-lost-epochs", code=2).stderr


def test_a_reference_goes_on_from_the_latest_epoch_of_another_run_than_the_jobs(lab: Lab) -> None:
    first = lab.job(lab.dataset(graphs.messy()), training={"epochs": 2}, **grid(2, 1))
    other = successor(lab, first, 4, optimizer={"lr": 0.03})
    new = successor(lab, first, 6, optimizer={"lr": 0.001})
    lab.stratum("train", new, "--from", lab.train(first))
    lab.train(other)
    assert reference_from(lab, new, other).history()[:4] == other.run.history()


def test_pythons_job_files_go_with_their_project(lab: Lab, monkeypatch: pytest.MonkeyPatch) -> None:
    def job(run: str, epochs: int) -> stratum.Job:
        torch.manual_seed(epochs)
        module = GraphSAGE(graphs.FEATURES, 16, 2, graphs.CLASSES)
        training = stratum.Training(epochs=epochs, backup=f"paper/backups/{run}")
        return stratum.Job("paper/data", f"paper/runs/{run}", module, training=training)

    monkeypatch.chdir(lab.folder)
    lab.stratum("import", lab.source(graphs.messy()), "paper/data")
    job("a", 2).train(progress=False)
    for epochs in (3, 4):
        run = job("b", epochs).train(progress=False, from_run="paper/runs/a")
        assert run.history[-1].epoch == epochs
    job("b", 6).save("paper/longer.toml")
    shutil.copytree("paper", "revision")
    before = contents(Run(Path("paper")))
    Path("revision/current.toml").symlink_to("runs/b.toml")
    for file in ("runs/b.toml", "current.toml", "longer.toml"):
        lab.stratum("train", f"revision/{file}")
    assert epochs_in(Path("revision/backups/b"))[-1] == 6
    assert contents(Run(Path("paper"))) == before

    shutil.copy("revision/runs/a.toml", "revision/runs/b.toml")
    assert "lies beside" in lab.stratum("train", "revision/runs/b.toml", code=2).stderr


def test_a_job_that_lost_the_race_for_a_run_leaves_no_file(lab: Lab) -> None:
    dataset, run = lab.dataset(graphs.messy()), lab.fresh("run")
    first, second = (
        stratum.Job(dataset, run, stratum.SAGE(2, width), training=stratum.Training(epochs=1))
        for width in (8, 16)
    )
    with drafted(second.save, run, []):
        first.reference(run)
        left = (run / "job/job.toml").read_text()
    assert (run / "job/job.toml").read_text() == left


@pytest.mark.parametrize("release", ["this", "earlier"])
def test_a_machine_with_another_jobs_epochs_stays_out(lab: Lab, release: str) -> None:
    old = lab.job(lab.dataset(graphs.messy()), training={"epochs": 30}, **grid(2, 1, **MANUAL))
    agents = join(lab, old, train := lab.start("train", old), "ab")
    train.finish()
    end(*agents)
    if release == "earlier":
        forge_assignment(lab, "a", lambda it: it["subject"].pop("lineage"))
    training = {"batches_per_epoch": 100}
    new = successor(lab, old, 1_000_000, optimizer={"lr": 0.001}, training=training)
    shutil.copytree(old.run.folder / "credentials", new.run.folder / "credentials")
    join(lab, new, train := lab.start("train", new), "cd")
    train.wait_for("an epoch", new.run.latest_epoch)
    [late] = join(lab, new, train, "a")
    wait_until("its complaint", lambda: "another job's epochs" in late.log.read_text(), 60)
    train.send_signal(signal.SIGINT)
    train.finish(1)
    assert "a" not in {it["machine"] for it in new.run.started()}
    right = lab.reference(new.update(training={"epochs": new.run.latest_epoch()})).history()
    assert [it[:2] for it in new.run.history()] == [it[:2] for it in right]


def test_machines_that_a_run_has_left_leave_its_backup_alone(lab: Lab) -> None:
    job = job_by_hand(lab, 3, backup=str(backup := lab.fresh("backup")), epochs=1_000_000)
    join(lab, job, train := lab.start("train", job), "abc")
    train.wait_for("a first copy", lambda: list(backup.glob("*/index.json")))
    train.kill()
    train.wait()
    # The run goes on from an old copy of its folder, on the user's word that they are gone.
    place = [job.run.folder / "credentials", "--join", job.run.address_of("agent", "a")]
    for roster in job.run.folder.glob("*roster.json*"):
        roster.unlink()
    job.update(cluster={"launcher": None, "listen": None}, training={"epochs": 1})
    lab.start("train", job, "--redo-lost-epochs").finish(None)
    refusal = lambda: status_once_known(lab, *place)["backup"]["error"] or ""  # noqa: E731
    wait_until("them to give up", lambda: "without these machines" in refusal(), 60)
    assert b'"launcher":"local"' in next(backup.glob("*/run.json")).read_bytes()


def test_attaching_with_a_changed_job_tells_what_the_machines_have_passed(lab: Lab) -> None:
    job = job_by_hand(lab, 3, epochs=1_000_000, batches_per_epoch=20, recompute_every=30)
    join(lab, job, train := lab.start("train", job), "abc")
    train.wait_for("an epoch", job.run.latest_epoch)
    train.kill()
    train.wait()
    due = (job.run.latest_epoch() // 30 + 1) * 30
    wait_until("a check to fall due", lambda: status_once_known(lab, job.run)["epoch"] > due)
    job.update(training={"epochs": due, "recompute_every": 0})
    assert f"epochs is {due}, and the run has saved" in lab.stratum("train", job).stderr
    assert due in [it["epoch"] for it in job.run.events("not_recomputed")]


def test_an_emptied_folder_holds_no_run(lab: Lab) -> None:
    training = {"epochs": 2, "recompute_every": 2}
    run = lab.train(job := lab.job(lab.dataset(graphs.messy()), training=training, **grid(2, 1)))
    lab.run("sh", "-c", 'rm -r "$0"/*', run)
    lab.train(job.update(optimizer={"lr": 0.02}))
    assert [it["epoch"] for it in run.events("recomputed")] == [2]


def test_a_finished_run_keeps_the_plan_that_trained_it(lab: Lab) -> None:
    run = lab.train(job := lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    plan = (run.folder / "plan.json").read_text()
    lab.train(job.update(**grid(1, 2)))
    assert (run.folder / "plan.json").read_text() == plan


def test_stores_that_cannot_be_listed_are_not_taken_for_none(lab: Lab) -> None:
    run = lab.reference(lab.job(lab.dataset(graphs.messy())))
    (run.folder / "events.jsonl").write_text("")
    (run.folder / "machines").rename(lab.fresh("aside"))
    (run.folder / "machines").symlink_to("machines")
    assert "cannot list" in lab.stratum("status", run, code=1).stderr


def test_a_folder_that_has_yet_to_attach_vouches_for_no_epoch(lab: Lab) -> None:
    first = job_by_hand(lab)
    lab.start("train", first).join_address()
    assert status(lab, first.run)["epoch"] == 0
    job = successor(lab, first)
    shutil.copytree(first.run.folder / "credentials", job.run.folder / "credentials")
    lab.start("train", job).join_address()
    assert "yet to hear" in lab.stratum("status", job.run, code=1).stderr
    lab.close()
    assert "yet to hear" in lab.stratum("status", job.run, code=1).stderr


def test_a_local_run_that_was_killed_returns_to_machines_that_it_has_had(lab: Lab) -> None:
    with held_port() as address:
        job = job_by_hand(lab).update(cluster=(manual := MANUAL | {"listen": address}))
        join(lab, job, train := lab.start("train", job), "ab")
        train.finish()
        job.update(cluster={"launcher": None, "listen": None}, training={"epochs": 1_000_000})
        (train := lab.start("train", job)).wait_for("an epoch", lambda: job.run.latest_epoch() > 6)
        kill_with_descendants(train.pid)
        train.wait()
        job.update(cluster=manual, training={"epochs": status(lab, job.run)["epoch"] + 2})
        train = lab.start("train", job)
        wait_until("its end", lambda: train.poll() is not None, 60)
        train.finish()
    assert job.run.history() == lab.reference(job).history()


def test_a_job_that_slurm_does_not_take_claims_no_backup(lab: Lab) -> None:
    (mocks := lab.fresh("mocks")).mkdir()
    path = {"PATH": str(mocks)}
    job = job_with(lab, backup := lab.fresh("backup")).update(cluster={"launcher": "slurm"})
    for queued, code, why in ("", 1, "no such partition"), ("7", 2, "with another job"):
        scripts = {"squeue": f"echo {queued}", "sbatch": "echo no such partition >&2; false"}
        for name, script in (dict.fromkeys(["scontrol", "scancel"], "false") | scripts).items():
            (mocks / name).write_text(f"#!/bin/sh\n{script}")
            (mocks / name).chmod(0o700)
        assert why in lab.stratum("train", job, code=code, env=path).stderr
        assert not list(backup.glob("*"))
        job.update(training={"epochs": 7})


def test_a_machine_that_was_given_back_still_has_the_run_whose_folder_is_lost(lab: Lab) -> None:
    train = lab.start("train", job := job_by_hand(lab))
    for command in [train, *join(lab, job, train, "ab", "--exit-when-done")]:
        command.finish()
    shutil.rmtree(job.run)
    [assignment] = lab.folder.glob("a/*/assignment")
    shutil.copytree(assignment.parent, job.run.folder / "machines/a")
    train = lab.start("train", job.update(training={"epochs": 8}), "--gone", "a,b")
    join(lab, job, train, "xy")
    assert "up to 6, from the run's folder" in train.finish()
    assert job.run.history() == lab.reference(job).history()
