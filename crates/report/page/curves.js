// The charts, drawn by uPlot. Dragging zooms in, and a double click zooms out.

/** The heights of the learning curves, and of the other charts. */
const [TALL_PIXELS, SHORT_PIXELS] = [340, 150];

/**
 * A line is a label, a colour and its values. A single number is a limit or a prediction, and is dashed.
 * A chart is shown once its first line has a value.
 */
const CURVES = [
  {
    title: () => "Loss on sampled subgraphs",
    by: "step",
    x: ({ sampled }) => sampled.map(({ step }) => step),
    row: "learning",
    format: number,
    lines: ({ sampled }) => [["training", "blue", sampled.map(({ loss }) => loss)]],
  },
  {
    title: () => "Loss",
    row: "learning",
    format: number,
    lines: ({ curves }) => [
      ["training", "blue", curves.loss],
      ["validation", "amber", curves.val_loss],
    ],
  },
  {
    title: (data) => capitalised(metricName(data)),
    row: "learning",
    format: number,
    lines: ({ curves }) => [
      ["validation", "amber", curves.val_score],
      ["test", "teal", curves.test_score],
      ["training", "blue", curves.train_score],
    ],
  },
  comparison("loss", () => "Training loss of each run"),
  comparison("val_score", (data) => `Validation ${metricName(data)} of each run`),
  {
    title: () => "Learning rate",
    row: "costs",
    format: number,
    fromZero: true,
    lines: ({ curves }) => [["first group", "blue", curves.lr]],
  },
  {
    title: () => "Norm of the gradient",
    by: "layer",
    x: ({ grad_norms }) => grad_norms.latest.map((_, layer) => layer),
    row: "costs",
    format: number,
    lines: ({ grad_norms }) => [
      ["latest epoch", "blue", grad_norms.latest ?? []],
      ["first", "faint", grad_norms.first ?? []],
    ],
  },
  {
    title: () => "Time of an epoch",
    row: "costs",
    format: duration,
    fromZero: true,
    lines: ({ curves, plan }) => [
      ["measured", "blue", curves.seconds],
      ["planned", "faint", plan?.epoch_seconds],
    ],
  },
  {
    title: () => "Fullest node's memory",
    row: "costs",
    format: bytes,
    fromZero: true,
    lines: ({ curves, plan }) => [
      ["peak", "blue", curves.peak_node_bytes],
      ["planned", "faint", plan?.peak_node_bytes],
      ["cap", "red", plan?.cap_bytes],
    ],
  },
];

/** The chart of one curve of several runs, which may have saved other epochs. Scores by another metric are left out. */
function comparison(curve, title) {
  const tones = ["blue", "amber", "teal", "violet", "red", "grey"];
  const runs = (data) => [data, ...data.others.filter(({ metric }) => curve === "loss" || metric === data.metric)];
  const x = (data) => [...new Set(runs(data).flatMap(({ curves }) => curves.epoch))].sort((a, b) => a - b);
  const line = ({ name, curves }, at, epochs) => {
    const byEpoch = new Map(curves.epoch.map((epoch, row) => [epoch, curves[curve][row]]));
    return [name, tones[at % tones.length], epochs.map((epoch) => byEpoch.get(epoch) ?? null)];
  };
  const lines = (data) => (data.others.length ? runs(data).map((run, at) => line(run, at, x(data))) : [["", "", []]]);
  return { title, row: "learning", format: number, x, lines };
}

/** Between ticks of an axis of epochs. */
const WHOLE_STEPS = Array.from({ length: 27 }, (_, at) => [1, 2, 5][at % 3] * 10 ** Math.floor(at / 3));

/** The top of an axis from zero. A limit far above the first line is left off the chart, which it would flatten. */
function topOf({ data: [_x, ...lines] }) {
  const tops = lines.map((values) => greatest(values));
  return 1.08 * greatest(tops.filter((top) => top <= 4 * tops[0])) || 1;
}

/** By the element that holds them. */
const charts = new Map();

function newChart(holder, { row, format, fromZero, options }, lines) {
  const faint = { stroke: colour("line"), width: 1 };
  const axis = { stroke: colour("faint"), font: canvasFont(11), grid: faint, ticks: { show: false }, gap: 4 };
  const series = lines.map(([label, tone, values]) => ({
    label,
    stroke: colour(tone),
    spanGaps: true,
    ...(Array.isArray(values) ? { width: 1.75 } : { width: 1, dash: [5, 4] }),
    // A lone point has no line to show it.
    points: { show: (chart, index) => chart.data[index].filter((value) => value != null).length === 1 },
    value: (chart, value, index, at) =>
      format(at == null ? chart.data[index]?.findLast((last) => last != null) : value),
  }));
  const y = fromZero ? { range: (chart) => [0, topOf(chart)] } : {};
  const settings = {
    width: holder.clientWidth,
    height: row === "learning" ? TALL_PIXELS : SHORT_PIXELS,
    series: [{}, ...series],
    scales: { x: { time: false }, y },
    axes: [
      options ? { ...axis, size: 42, space: 90 } : { ...axis, size: 26, space: 60, incrs: WHOLE_STEPS },
      { ...axis, size: 60, values: (_chart, ticks) => ticks.map(format) },
    ],
    padding: [8, 20, 0, 0],
    cursor: { y: false },
  };
  return new uPlot(uPlot.assign(settings, options ?? {}), [[]], holder);
}

function drawChart(holder, spec, x, lines) {
  if (!charts.has(holder)) charts.set(holder, newChart(holder, spec, lines));
  const chart = charts.get(holder);
  const zoomed =
    chart.data[0].length > 1 &&
    (chart.scales.x.min > chart.data[0][0] || chart.scales.x.max < chart.data[0].at(-1));
  chart.setSize({ width: holder.clientWidth, height: spec.height ?? chart.height });
  chart.setData(
    [x, ...lines.map(([, , values]) => (Array.isArray(values) ? values : x.map(() => values ?? null)))],
    !zoomed,
  );
  chart.setLegend({ idx: null });
}

function drawCurves(data) {
  for (const spec of CURVES) {
    spec.card ??= byId(spec.row).appendChild(element("section", {}, element("h2", {}), element("div", {})));
    spec.card.firstChild.replaceChildren(spec.title(data), element("small", {}, `by ${spec.by ?? "epoch"}`));
    spec.card.hidden = !spec.lines(data)[0][2].some((value) => value != null);
  }
  for (const spec of CURVES.filter(({ card }) => !card.hidden)) {
    drawChart(spec.card.lastChild, spec, spec.x?.(data) ?? data.curves.epoch, spec.lines(data));
  }
}

/** Saved epochs by the clock, over a red band for each stall. */
function drawProgress({ curves, status, time, outages }) {
  const running = ["training", "stalled"].includes(status.state);
  const times = running ? [...curves.time, time] : curves.time;
  const epochs = running ? [...curves.epoch, status.epoch] : curves.epoch;
  const options = {
    scales: { x: { time: true } },
    legend: { show: false },
    hooks: { drawClear: [shadeStalls] },
  };
  // It takes the room that the list of stalls below it does not need.
  const height = Math.max(SHORT_PIXELS, 290 - 55 * outages.length);
  drawChart(byId("progress"), { format: number, fromZero: true, height, options }, times, [
    ["saved", "blue", epochs],
  ]);
}

function shadeStalls(chart) {
  const { ctx, bbox, scales } = chart;
  const x = (time) => chart.valToPos(Math.min(Math.max(time, scales.x.min), scales.x.max), "x", true);
  ctx.save();
  Object.assign(ctx, { fillStyle: colour("red"), globalAlpha: 0.25 });
  for (const { began, ended } of shown.outages) {
    ctx.fillRect(x(began), bbox.top, Math.max(2, x(ended ?? shown.time) - x(began)), bbox.height);
  }
  ctx.restore();
}
