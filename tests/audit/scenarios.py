"""The jobs that are audited, and how each is treated."""

from dataclasses import dataclass, field

from .machines import LINK_MBIT

CAP_BYTES = 400_000_000
SPILL_BYTES = 100_000_000


@dataclass(frozen=True)
class Scenario:
    partitions: int
    stages: int
    machines: int
    spares: int = 0
    #: How many racks the machines are dealt round, if their agents are told of any.
    racks: int = 0
    kind: str = "gcnii"
    staleness: int = 0
    batches_per_epoch: int = 1
    vertices: int = 8_000
    #: In place of a generated graph, the stand-in at this scale.
    standin_scale: float = 0
    link_mbit: int = LINK_MBIT
    layers: int = 8
    width: int = 64
    dropout: float = 0.2
    tls: bool = False
    precision: str = "float32"
    save_every: int = 1
    #: Whether the dataset has pairs and no features, so that each vertex learns an embedding.
    predicts_links: bool = False
    is_traced: bool = False
    #: In place of a built-in model.
    model: dict = field(default_factory=dict)
    #: Whether an epoch lasts for seconds, so that work which is redone shows on the clock.
    has_long_epochs: bool = False
    plan: dict = field(default_factory=dict)
    optimizer: dict = field(default_factory=dict)
    training: dict = field(default_factory=dict)
    cluster: dict = field(default_factory=dict)
    cap_bytes: int = CAP_BYTES
    #: Whether the cap is lowered to the very byte that the planner says the job needs.
    tight: bool = False
    #: Whether the first machine and `stratum train` are never killed, so that a leak can show.
    keeps_elders: bool = False

    def tables(self, epochs: int) -> dict:
        """The job file, but for its places."""
        model = {"kind": self.kind, "num_layers": self.layers, "hidden_channels": self.width}
        model["dropout"] = self.dropout
        model |= {"embeddings": "learned"} if self.predicts_links else {}
        pins = {"partitions": self.partitions, "stages": self.stages, "threads": 1} | self.plan
        return {
            "model": self.model or model,
            "optimizer": {"kind": "adam", "lr": 0.002, "weight_decay": 1e-4} | self.optimizer,
            "training": {
                "epochs": epochs,
                "staleness": self.staleness,
                "batches_per_epoch": self.batches_per_epoch,
                "eval_every": 5,
                "precision": self.precision,
                "save_every": self.save_every,
            }
            | self.training,
            "cluster": {
                "nodes": self.partitions * self.stages,
                "machines": self.machines,
                "memory": f"{self.cap_bytes}B",
                "disk": f"{SPILL_BYTES // 10**6}MB",
                "tls": self.tls,
            }
            | self.cluster,
            "plan": {key: it for key, it in pins.items() if it is not None},
        }


#: What has a job send the fewest bytes: delta coding, and mirrors that the planner lists.
THRIFTY = {"dropout": 0.0, "plan": {"delta_coding": True}, "cluster": {"link_rate": "20Mbit/s"}}

#: The same, and each rack adds up its partial sums before they leave it.
RELAYED = THRIFTY | {"plan": {"delta_coding": True, "relays": True}}

#: With over 24 partitions and memory to spare, this gives umpires and fewer heartbeats.
UMPIRED = {"link_rate": "100Mbit/s"}

BACKED_UP = {"training": {"backup": "backup"}}

#: What lets a job take on more machines, and expect a gain of them on capped links.
GROWING = {
    "plan": {"partitions": None, "use_all_nodes": True},
    "cluster": {"max_machines": 8, "cores": 1},
}

SCENARIOS = {
    "grid": Scenario(3, 2, machines=3),
    "pipeline": Scenario(2, 4, machines=4, spares=1, staleness=7, batches_per_epoch=2),
    "spill": Scenario(2, 3, machines=3, spares=1, kind="sage", plan={"stash": "spill"}),
    "flat": Scenario(5, 1, machines=5, kind="gcn", tls=True),
    "pair": Scenario(1, 4, machines=2, staleness=7),
    "tight": Scenario(
        2,
        2,
        machines=4,
        spares=1,
        staleness=3,
        plan={"threads": 3, "stash": "recompute"},
        optimizer={"predict_weights": True},
        tight=True,
    ),
    "threads": Scenario(3, 2, machines=3, spares=1, plan={"threads": 4}),
    "twins": Scenario(2, 2, machines=2, spares=2),
    "triplets": Scenario(3, 2, machines=3, spares=3),
    "racks": Scenario(6, 1, machines=6, spares=3, racks=3, vertices=2_000, layers=4),
    "scattered": Scenario(3, 2, machines=6, spares=2, vertices=2_000, layers=4),
    "relay": Scenario(1, 4, machines=4, staleness=3, tls=True),
    "sealed": Scenario(2, 3, machines=3, spares=1, staleness=2, tls=True),
    "soak": Scenario(3, 2, machines=3, spares=1, keeps_elders=True),
    "thrifty": Scenario(4, 2, machines=4, spares=1, tls=True, **THRIFTY),
    "thrifty-int8": Scenario(4, 2, machines=4, spares=1, precision="int8", **THRIFTY),
    "thrifty-soak": Scenario(4, 2, machines=4, spares=1, tls=True, keeps_elders=True, **THRIFTY),
    "thrifty-tight": Scenario(4, 2, machines=4, staleness=1, tight=True, **THRIFTY),
    "relayed": Scenario(5, 2, machines=5, spares=1, racks=2, tls=True, **RELAYED),
    "relayed-soak": Scenario(
        4, 2, machines=4, spares=1, racks=2, tls=True, keeps_elders=True, **RELAYED, **BACKED_UP
    ),
    "relayed-int8": Scenario(6, 1, machines=6, spares=3, racks=3, precision="int8", **RELAYED),
    "int8": Scenario(3, 2, machines=3, spares=1, staleness=1, precision="int8", tls=True),
    "int16": Scenario(4, 2, machines=4, spares=1, precision="int16", tight=True, **THRIFTY),
    "mixed": Scenario(
        2,
        3,
        machines=3,
        spares=1,
        staleness=1,
        precision="int16",
        training={"layer_precision": {"convs.1": "int8", "convs.2": "int8", "convs.5": "float32"}},
    ),
    "backed-up": Scenario(3, 2, machines=3, spares=1, **BACKED_UP),
    "growing": Scenario(4, 1, machines=4, vertices=20_000, layers=3, **GROWING),
    "counted": Scenario(3, 2, machines=3, spares=1, cluster={"count_on_machines": True}),
    "sparing": Scenario(3, 2, machines=3, spares=1, vertices=2_000, save_every=3),
    "traced": Scenario(3, 2, machines=3, spares=1, layers=4, is_traced=True),
    "links": Scenario(3, 2, machines=3, spares=1, layers=4, vertices=3_000, predicts_links=True),
    "links-shifting": Scenario(4, 2, machines=4, layers=4, vertices=3_000, predicts_links=True),
    "links-racks": Scenario(
        6, 1, machines=6, spares=3, racks=3, layers=2, vertices=3_000, predicts_links=True
    ),
    "long": Scenario(3, 2, machines=3, spares=1, batches_per_epoch=16, has_long_epochs=True),
    "shifting": Scenario(3, 1, machines=3, vertices=4_000, layers=4, width=384, precision="int8"),
    "moving": Scenario(4, 2, machines=4, vertices=12_000, layers=4, **THRIFTY),
    "rechecked": Scenario(3, 2, machines=3, vertices=2_000, training={"recompute_every": 15}),
    "rechecked-long": Scenario(
        3,
        2,
        machines=3,
        batches_per_epoch=16,
        has_long_epochs=True,
        training={"recompute_every": 8},
    ),
    "thousand": Scenario(
        25, 40, machines=20, spares=1, vertices=2_000, layers=40, width=8, has_long_epochs=True
    ),
    "quarter": Scenario(
        3,
        2,
        machines=3,
        spares=1,
        standin_scale=0.25,
        layers=4,
        width=80,
        link_mbit=2_000,
        cap_bytes=2_000_000_000,
        tight=True,
        has_long_epochs=True,
    ),
    "umpired": Scenario(
        25, 1, machines=5, spares=1, vertices=20_000, layers=3, width=32, cluster=UMPIRED
    ),
    "small": Scenario(3, 2, machines=3, vertices=2_000),
}
