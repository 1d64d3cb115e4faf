"""Rewords the command's messages for Python, which has arguments in place of flags and files."""

import re

# Arguments of `Job`, by the job file's tables.
_TABLES = {
    "model": "model",
    "optimizer": "optimizer",
    "training": "training",
    "cluster": "cluster",
    "plan": "pin",
}
_SWITCHES = (
    "normalize_features",
    "undirected",
    "keep_order",
    "redo_lost_epochs",
    "embeddings",
    "same_split",
)
# A job file and its files, and arrays, in the temporary folders that Python writes them to.
_JOB_FILE = re.compile(r"\S*/\.stratum-[^/\s]*/job\.toml(?:, line \d+)?: (.*)(?:\n    .*)?")
_TRACED = re.compile(r"\[model\] (?:graph|initial_weights) \S*/\.stratum-[^/\s]*/job\.\S*: ")
_ARRAY = re.compile(r"\S*/\.stratum-[^/\s]*/(\w+)\.npy")
_FOLDER = re.compile(r"\S*/\.stratum-[^/\s:,;]*")
_LIKE = re.compile(r"`stratum import SOURCE\.\.\. NEW --like ([^`]*)`")
_PHRASES = {
    "--epoch best": '`epoch="best"`',
    "the operations of `model.graph` have changed": "the operations of `model` or `loss` differ",
    "`model.initial_weights` has changed": (
        "the model's first weights differ (seed torch before you make a module, or load the run's "
        "`weights(0)` into it)"
    ),
    "name that with --dataset, or predict on this with --new-graph": (
        "give that to `Job`, or this to `predict` as `new_graph`"
    ),
    "name it with --dataset": "give `Job` its new place",
    "--directed": "`undirected=False`",
    "the same command": "the same call",
    "`stratum import`": "a `Dataset.from_` method",
}


def in_pythons_terms(message: str) -> str:
    message = _TRACED.sub("`model`: ", _JOB_FILE.sub(r"\1", message))
    message = _FOLDER.sub("the graph", _ARRAY.sub(r"`\1`", message))
    message = _LIKE.sub(r'a `Dataset.from_` method and `like="\1"`', message)
    for phrase, ours in _PHRASES.items():
        message = message.replace(phrase, ours)
    tables = "|".join(_TABLES)
    message = re.sub(rf"(?:under |in )\[({tables})\]", lambda it: f"in `{_TABLES[it[1]]}`", message)
    message = re.sub(rf"\[({tables})\] (\w+)", lambda it: f"{_TABLES[it[1]]}.{it[2]}", message)
    message = message.replace("`plan.", "`pin.")
    return (
        re.sub(r"(?<![\w`-])--([a-z][a-z-]+)", _argument, message)
        if "`stratum " not in message
        else message
    )


def _argument(flag: re.Match[str]) -> str:
    name = flag[1].replace("-", "_")
    return f"`{name}=True`" if name in _SWITCHES else f"`{name}`"
