"""What is asked of a job's `backup`: it keeps up, has the right bits, and is enough by itself."""

import json
import tomllib

import tomli_w
from safetensors.numpy import load_file

from .testbed import Testbed, wait_for, weights_sha256

CATCH_UP_SECONDS = 60


def _backed_up(bed: Testbed) -> int:
    told = bed.stratum("status", bed.folder / "backup", "--json").stdout
    return int(json.loads(told)["epoch"]) if told else 0


def _breach(bed: Testbed, what: str) -> None:
    bed.notebook.write("breach", promise="the backup follows the run", what=what)


def check_backup(bed: Testbed, ahead: int = 0) -> None:
    """While the run trains. It must get `ahead` epochs beyond the last that was announced."""
    goal, path = bed.saved_epoch() + ahead, bed.folder / "export.safetensors"
    if not wait_for(lambda: _backed_up(bed) >= goal, CATCH_UP_SECONDS):
        _breach(bed, f"epoch {goal} was not backed up in {CATCH_UP_SECONDS} s")

    def exports() -> bool:
        """It may be pruned between the two commands."""
        epoch = _backed_up(bed)
        if bed.stratum("export", bed.folder / "backup", path, "--epoch", epoch).returncode:
            return False
        bed.notebook.write("kept", epoch=epoch, weights_sha256=weights_sha256(load_file(path)))
        bed.notebook.write("backed_up", epoch=epoch)
        return True

    if not wait_for(exports, CATCH_UP_SECONDS):
        _breach(bed, "its newest epoch cannot be exported")


def train_from_backup(bed: Testbed) -> None:
    """Once the run has finished: two more saves, in a new folder and on emulated machines."""
    last, tables = bed.saved_epoch(), tomllib.loads(bed.job.read_text())
    if _backed_up(bed) != last:
        _breach(bed, f"it ends at epoch {_backed_up(bed)}, and the run at {last}")
    tables["run"] = str(run := bed.folder / "restored")
    tables["training"]["epochs"] = epoch = last + 2 * bed.scenario.save_every
    tables["cluster"] = bed.scenario.tables(epoch)["cluster"]
    (job := bed.folder / "restored.toml").write_text(tomli_w.dumps(tables))
    path = bed.folder / "export.safetensors"
    bed.expect("train from the backup", True, "train", job, "--redo-lost-epochs")
    if bed.expect("export after that", True, "export", run, path):
        bed.notebook.write("kept", epoch=epoch, weights_sha256=weights_sha256(load_file(path)))
