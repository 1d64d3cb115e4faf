// The grid of nodes with their memory, and the traffic between machines.

/** A node that is fuller than this is drawn in a warning colour. */
const NEARLY_FULL = 0.9;

/** About where a row of the grid wraps. */
const CELLS_IN_A_LINE = 110;

/** With more machines than this, names would not fit beside the matrix. */
const MOST_NAMED_MACHINES = 12;

function nodeCell(node, { status, plan }) {
  const share = node.peak_bytes / node.cap_bytes;
  const layers = plan?.by_stage[node.stage]?.layers ?? [];
  const tip = [
    `node ${node.node} on ${node.machine}`,
    `partition ${node.partition}, stage ${node.stage} (${[...new Set([layers[0], layers.at(-1)])].join(" to ")})`,
    `${bytes(node.peak_bytes)} of ${bytes(node.cap_bytes)}, planned ${bytes(plan?.by_stage[node.stage]?.memory_bytes)}`,
  ];
  const mood = status.unreachable.includes(node.node) ? "unreachable" : share > NEARLY_FULL ? "full" : "";
  const attributes = { class: `cell ${mood}`, style: `--fill: ${100 * share}%`, "data-tip": tip.join("\n") };
  return element("div", attributes, element("span", {}, percent(share)));
}

/** The grid's longer side runs across the page. */
function drawGrid(data) {
  const size = (side) => 1 + greatest(data.nodes.map((node) => node[side]));
  const [down, across] = size("partition") <= size("stage") ? ["partition", "stage"] : ["stage", "partition"];
  const rows = Array.from({ length: size(down) }, (_, row) => [
    element("small", {}, `${down} ${row}`),
    element("div", { class: "cells" }, ...data.nodes.filter((node) => node[down] === row).map((node) => nodeCell(node, data))),
  ]);
  const lines = rows.length * Math.ceil(size(across) / CELLS_IN_A_LINE);
  byId("grid").style.setProperty("--cell-height", `${Math.max(12, 245 / lines - 3)}px`);
  byId("grid").replaceChildren(...rows.flat());
  byId("memory-note").textContent = `each node's peak so far, with ${across}s from left to right`;
}

function drawTraffic({ traffic }) {
  const machines = Object.keys(traffic).sort((a, b) => a.localeCompare(b, "en", { numeric: true }));
  const sent = (from, to) => traffic[from][to] ?? 0;
  const most = greatest(machines.flatMap((from) => Object.values(traffic[from]))) || 1;
  const named = machines.length <= MOST_NAMED_MACHINES;
  const label = (machine) => element("span", {}, named ? machine : "");
  const pair = (from, to) => {
    const style = `--share: ${85 * Math.sqrt(sent(from, to) / most)}%`;
    const tip = `${from === to ? `within ${from}` : `${from} → ${to}`}: ${bytes(sent(from, to))}`;
    const text = machines.length <= 5 && sent(from, to) ? bytes(sent(from, to)) : "";
    return element("div", { class: from === to ? "pair within" : "pair", style, "data-tip": tip }, text);
  };
  const rows = machines.flatMap((from) => [label(from), ...machines.map((to) => pair(from, to))]);
  const matrix = byId("traffic");
  matrix.className = named ? "" : "dense";
  matrix.style.gridTemplateRows = matrix.style.gridTemplateColumns = `auto repeat(${machines.length}, 1fr)`;
  matrix.replaceChildren(label(""), ...machines.map(label), ...rows);

  const moved = machines.map((one) => sum(machines.filter((other) => other !== one).map((other) => sent(one, other) + sent(other, one))));
  const busiest = `; the busiest moves ${digits((greatest(moved) * moved.length) / sum(moved), 3)} times the mean`;
  byId("traffic-note").textContent = `${bytes(sum(moved) / 2)} between machines${sum(moved) ? busiest : ""}.`;
}
