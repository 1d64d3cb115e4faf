// The grid of nodes with their memory, and the traffic between machines.

/** A node that is fuller than this is drawn in a warning colour. */
const NEARLY_FULL = 0.9;

/** About where a row of the grid wraps. */
const CELLS_IN_A_LINE = 110;

/** With more machines than this, names would not fit beside the matrix. */
const MOST_NAMED_MACHINES = 12;

/** `used` is the node's entry of nodes.json, which lacks the nodes of a machine that is silent. */
function nodeCell({ node, partition, stage }, used, { status, plan }) {
  const share = used && used.peak_bytes / used.cap_bytes;
  const { layers = [], memory_bytes: planned } = plan?.by_stage[stage] ?? {};
  const tip = [
    `node ${node}${used ? ` on ${used.machine}` : ""}`,
    `partition ${partition}, stage ${stage} (${[...new Set([layers[0], layers.at(-1)])].join(" to ")})`,
    used
      ? `${bytes(used.peak_bytes)} of ${bytes(used.cap_bytes)}, planned ${bytes(planned)}`
      : "not heard from",
  ];
  const mood = status.unreachable.includes(node) ? "unreachable" : share > NEARLY_FULL ? "full" : "";
  const attributes = {
    class: `cell ${mood}`,
    style: `--fill: ${100 * (share ?? 0)}%`,
    "data-tip": tip.join("\n"),
  };
  return element("div", attributes, element("span", {}, percent(share)));
}

/** The grid's longer side runs across the page. */
function drawGrid(data) {
  const size = (side) => data.plan?.[`${side}s`] ?? 1 + greatest(data.nodes.map((node) => node[side]));
  const [partitions, stages] = [size("partition"), size("stage")];
  const [down, across] = partitions <= stages ? ["partition", "stage"] : ["stage", "partition"];
  const used = new Map(data.nodes.map((entry) => [entry.node, entry]));
  const places = Array.from({ length: partitions * stages }, (_, node) => ({
    node,
    partition: Math.floor(node / stages),
    stage: node % stages,
  }));
  const cells = (row) =>
    places.filter((place) => place[down] === row).map((place) => nodeCell(place, used.get(place.node), data));
  const rows = Array.from({ length: size(down) }, (_, row) => [
    element("small", {}, `${down} ${row}`),
    element("div", { class: "cells" }, ...cells(row)),
  ]);
  const lines = rows.length * Math.ceil(size(across) / CELLS_IN_A_LINE);
  byId("grid").style.setProperty("--cell-height", `${Math.max(12, Math.min(90, 180 / lines - 3))}px`);
  byId("grid").replaceChildren(...rows.flat());
  byId("memory-note").textContent = `each node's peak so far, with ${across}s from left to right`;
}

function drawMoves({ moves }) {
  byId("rebalancing").hidden = !moves.length;
  const machines = [...new Set(moves.flatMap((move) => Object.keys(move.shares)))];
  machines.sort((a, b) => a.localeCompare(b, "en", { numeric: true }));
  const label = (machine) => element("span", {}, machines.length <= MOST_NAMED_MACHINES ? machine : "");
  const cell = (machine, { epoch, tiles, seconds, shares }) => {
    const share = shares[machine] ?? 0;
    const tip = `${machine} after epoch ${epoch}: ${percent(share)} of its plan\n${tiles} tiles moved in ${duration(seconds)}`;
    const style = `--share: ${90 * Math.sqrt(Math.abs(share - 1))}%`;
    return element("div", { class: share < 1 ? "pair less" : "pair", style, "data-tip": tip });
  };
  byId("moves").style.gridTemplate = `repeat(${machines.length}, 1fr) / auto repeat(${moves.length}, 1fr)`;
  byId("moves").replaceChildren(...machines.flatMap((it) => [label(it), ...moves.map((move) => cell(it, move))]));
}

function drawTraffic({ traffic }) {
  const machines = Object.keys(traffic).sort((a, b) => a.localeCompare(b, "en", { numeric: true }));
  byId("between").hidden = machines.length < 2;
  const sent = (from, to) => traffic[from][to] ?? 0;
  const most = greatest(machines.flatMap((from) => Object.values(traffic[from]))) || 1;
  const named = machines.length <= MOST_NAMED_MACHINES;
  const label = (machine) => element("span", { title: machine }, named ? machine : "");
  const pair = (from, to) => {
    const style = `--share: ${85 * Math.sqrt(sent(from, to) / most)}%`;
    const tip = `${from === to ? `within ${from}` : `${from} → ${to}`}: ${bytes(sent(from, to))}`;
    const text = machines.length <= 5 && sent(from, to) ? bytes(sent(from, to)) : "";
    return element("div", { class: from === to ? "pair within" : "pair", style, "data-tip": tip }, text);
  };
  const rows = machines.flatMap((from) => [label(from), ...machines.map((to) => pair(from, to))]);
  const matrix = byId("traffic");
  matrix.className = named ? "" : "dense";
  matrix.style.gridTemplateRows = matrix.style.gridTemplateColumns = `auto repeat(${machines.length}, minmax(0, 1fr))`;
  matrix.replaceChildren(label(""), ...machines.map(label), ...rows);

  const moved = machines.map((one) =>
    sum(machines.filter((other) => other !== one).map((other) => sent(one, other) + sent(other, one))),
  );
  const busiest = `; the busiest moves ${digits((greatest(moved) * moved.length) / sum(moved), 3)} times the mean`;
  byId("traffic-note").textContent = `${bytes(sum(moved) / 2)} between machines${sum(moved) ? busiest : ""}.`;
}
