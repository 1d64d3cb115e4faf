// The pipeline: a lane for each node. With a trace it shows who did what when, and who waited for whom.
// Without one it shows how each node's latest epoch divides.

const ACTIVITIES = {
  forward: "blue",
  backward: "teal",
  link: "amber",
  "hand-off": "violet",
  evaluate: "faint",
  step: "ink",
  disk: "red",
  wait: "line",
};
const toneOf = (name) => ACTIVITIES[{ reduce: "step", send: "hand-off", save: "disk" }[name] ?? name] ?? "grey";
const LEGENDS = { link: "waiting for links", disk: "waiting for a disk", wait: "waiting for a stage" };
const PREPOSITIONS = { wait: "for", send: "to", "hand-off": "from" };

const MOST_LANES = 32;
const LABEL_PIXELS = 84;
const AXIS_PIXELS = 22;

/** What is drawn: the spans, the lanes that they fall in, and the seconds at the left and right edges. */
const timeline = {
  spans: [],
  stages: 1,
  first: 0,
  lanes: 0,
  lanePixels: 0,
  view: null,
  length: 0,
  traced: false,
};

function tracedSpans({ spans }) {
  return spans.map(([start, length, partition, stage, name, batch, neighbour]) => ({
    start: (start - spans[0][0]) / 1e6,
    length: length / 1e6,
    ...{ partition, stage, name, batch, neighbour },
  }));
}

/** Each node's totals, laid end to end. */
function totalSpans({ nodes }) {
  const order = Object.values(ACTIVITIES);
  return nodes.flatMap(({ partition, stage, seconds }) => {
    let end = 0;
    const totals = Object.entries(seconds).sort(
      ([a], [b]) => order.indexOf(toneOf(a)) - order.indexOf(toneOf(b)),
    );
    return totals.map(([name, length]) => ({
      start: (end += length) - length,
      length,
      partition,
      stage,
      name,
    }));
  });
}

/** A few turns of the pipeline, from before it drains if the trace is long enough. */
function openingView(spans, inFlight) {
  const starts = new Map(
    spans
      .filter(({ stage, name }) => stage === 0 && name === "forward")
      .reverse()
      .map((span) => [span.batch, span.start]),
  );
  const last = greatest([...starts.keys()]);
  const first = starts.get(last - Math.max(4, 2 * inFlight + 2));
  return first === undefined ? [0, timeline.length] : [first, starts.get(last)];
}

/** How the latest epoch divides, over all nodes. */
function describeShares(data) {
  const spans = totalSpans(data);
  const seconds = (tone) => sum(spans.filter(({ name }) => toneOf(name) === tone).map(({ length }) => length));
  const all = sum(spans.map(({ length }) => length));
  const waits = Object.entries(LEGENDS).map(([name, words]) => [words, seconds(ACTIVITIES[name])]);
  const computing = sum(["forward", "backward", "evaluate", "step"].map((name) => seconds(ACTIVITIES[name])));
  const parts = [["computing", computing], ["handing rows on", seconds(ACTIVITIES["hand-off"])], ...waits];
  const said = parts.filter(([, part]) => part > 0).map(([words, part]) => `${percent(part / all)} ${words}`);
  return all ? `In the latest epoch the nodes spent ${said.join(", ")}.` : "";
}

function drawPipeline(data) {
  const traced = data.spans.length > 0;
  const spans = traced ? tracedSpans(data) : totalSpans(data);
  const length = greatest(spans.map((span) => span.start + span.length));
  const changed = length !== timeline.length || traced !== timeline.traced;
  const [partitions, stages] = ["partition", "stage"].map(
    (side) => 1 + greatest(spans.map((span) => span[side])),
  );
  const shownPartitions = Math.min(partitions, Math.max(1, Math.floor(MOST_LANES / stages)));
  const lanes = shownPartitions * stages;
  const chooser = byId("first-partition");
  chooser.hidden = shownPartitions === partitions;
  chooser.control.max = partitions - shownPartitions;
  const first = Math.max(0, Math.min(chooser.control.value, chooser.control.max));
  Object.assign(timeline, { spans, stages, first, lanes, length, traced, lanePixels: lanes > 16 ? 14 : 21 });
  if (changed)
    timeline.view = traced
      ? openingView(spans, Math.min(stages, data.job.training.staleness + 1))
      : [0, length];

  byId("pipeline-note").textContent = traced
    ? "drag to move, Ctrl and scroll to zoom, double-click for all"
    : "in each node's latest epoch; trace = true in the job gives a timeline";
  const drawn = new Set(spans.map((span) => toneOf(span.name)));
  const keys = Object.entries(ACTIVITIES).filter(([, tone]) => drawn.has(tone));
  const key = ([name, tone]) => element("small", { style: `--tone: var(--${tone})` }, LEGENDS[name] ?? name);
  byId("activities").replaceChildren(...keys.map(key));
  byId("shares").textContent = describeShares(data);
  paintTimeline();
}

const laneOf = ({ partition, stage }) => (partition - timeline.first) * timeline.stages + stage;
const shownSeconds = () => timeline.view[1] - timeline.view[0];
const pixelsPerSecond = () => (byId("timeline").clientWidth - LABEL_PIXELS) / shownSeconds();
const xOf = (seconds) => LABEL_PIXELS + (seconds - timeline.view[0]) * pixelsPerSecond();
const secondsAt = (x) => timeline.view[0] + (x - LABEL_PIXELS) / pixelsPerSecond();

function paintTimeline() {
  const { lanes, lanePixels } = timeline;
  const canvas = byId("timeline");
  const height = lanes * lanePixels + AXIS_PIXELS;
  canvas.style.height = `${height}px`;
  [canvas.width, canvas.height] = [canvas.clientWidth * devicePixelRatio, height * devicePixelRatio];
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  Object.assign(pen, { font: canvasFont(11), textBaseline: "middle", fillStyle: colour("faint") });
  paintLabels(pen, canvas.clientWidth);

  pen.rect(LABEL_PIXELS, 0, canvas.clientWidth, height);
  pen.clip();
  paintSpans(pen);
}

function paintSpans(pen) {
  const { spans, lanes, lanePixels, view, traced } = timeline;
  const scale = pixelsPerSecond();
  const tones = new Map([...Object.values(ACTIVITIES), "grey"].map((tone) => [tone, colour(tone)]));
  const inLane = (span) => laneOf(span) >= 0 && laneOf(span) < lanes;
  const inView = (span) => span.start < view[1] && span.start + span.length > view[0];
  for (const span of spans.filter(inLane).filter(inView)) {
    const x = LABEL_PIXELS + (span.start - view[0]) * scale;
    const y = laneOf(span) * lanePixels;
    const width = span.length * scale;
    // A wait for links lies within its pass, which must stay visible.
    const thickness = traced && span.name === "link" ? 5 : lanePixels - 3;
    pen.fillStyle = tones.get(toneOf(span.name));
    pen.fillRect(x, y + lanePixels - 2 - thickness, width, thickness);
    const isNumbered = traced && ["forward", "backward"].includes(span.name);
    if (isNumbered && width > 4 + pen.measureText(span.batch).width) {
      pen.fillStyle = "#fff";
      pen.fillText(span.batch, x + 2, y + lanePixels / 2 - 1);
    }
  }
}

function paintLabels(pen, width) {
  const { stages, first, lanes, lanePixels, view } = timeline;
  for (let lane = 0; lane < lanes; lane++) {
    pen.fillText(
      `p${first + Math.floor(lane / stages)} · stage ${lane % stages}`,
      0,
      (lane + 0.5) * lanePixels,
    );
  }
  const least = 90 / pixelsPerSecond();
  const gap = [1, 2, 5, 10]
    .map((factor) => factor * 10 ** Math.floor(Math.log10(least)))
    .find((size) => size >= least);
  for (let tick = Math.ceil(view[0] / gap); xOf(tick * gap) < width - 50; tick++) {
    pen.fillRect(xOf(tick * gap), lanes * lanePixels, 1, 16);
    pen.fillText(`${digits(tick * gap, 7)} s`, xOf(tick * gap) + 4, lanes * lanePixels + 11);
  }
}

function describeSpanAt({ offsetX, offsetY }) {
  const [lane, time] = [Math.floor(offsetY / timeline.lanePixels), secondsAt(offsetX)];
  const span = timeline.spans.findLast(
    (span) => laneOf(span) === lane && span.start <= time && time < span.start + span.length,
  );
  if (!span || offsetX < LABEL_PIXELS || lane >= timeline.lanes) return null;
  const whom = span.neighbour == null ? "" : ` ${PREPOSITIONS[span.name]} stage ${span.neighbour}`;
  const batch = span.batch === undefined ? "" : `, batch ${span.batch}`;
  return `partition ${span.partition}, stage ${span.stage}${batch}\n${span.name}${whom}: ${duration(span.length)}`;
}

/** Shows `length` seconds from `start`, as nearly as the trace allows. */
function moveTimeline(start, length) {
  const fitting = Math.min(Math.max(length, 1e-4), timeline.length);
  const left = Math.min(Math.max(start, 0), timeline.length - fitting);
  timeline.view = [left, left + fitting];
  paintTimeline();
}

function watchTimeline() {
  const canvas = byId("timeline");
  canvas.onpointermove = (event) => {
    if (event.buttons) moveTimeline(timeline.view[0] - event.movementX / pixelsPerSecond(), shownSeconds());
    canvas.dataset.tip = describeSpanAt(event) ?? "";
  };
  canvas.onwheel = (event) => {
    if (!event.ctrlKey) return;
    event.preventDefault();
    const [pivot, factor] = [secondsAt(event.offsetX), Math.exp(event.deltaY / 300)];
    moveTimeline(pivot - factor * (pivot - timeline.view[0]), factor * shownSeconds());
  };
  canvas.ondblclick = () => moveTimeline(0, timeline.length);
  byId("first-partition").oninput = () => drawPipeline(shown);
}
