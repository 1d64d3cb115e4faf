// Draws the run that is embedded in the page, and keeps it fresh if the page is served live.

const REFRESH_MILLISECONDS = 2000;

/** The run as it is drawn. Its fields are those of `Snapshot::data`. */
let shown = JSON.parse(byId("data").textContent);

function draw() {
  [drawHeading, drawFigures, drawCurves, drawProgress, drawStalls, drawRemarks, drawSaved].forEach((part) => part(shown));
  drawMoves(shown);
  byId("pipeline").hidden = shown.nodes.length === 0;
  // A lone node's memory is already a curve, and it sends nothing.
  byId("cluster").hidden = shown.nodes.length === 0 || shown.plan?.partitions * shown.plan?.stages === 1;
  if (shown.nodes.length) [drawGrid, drawTraffic, drawPipeline].forEach((part) => part(shown));
}

async function refresh() {
  const began = performance.now();
  const fresh = await fetch(`data${location.search}`)
    .then((response) => response.json())
    .catch(() => null);
  // A very long run is asked for less often, so that watching it costs little.
  setTimeout(refresh, Math.max(REFRESH_MILLISECONDS, 10 * (performance.now() - began)));
  if (!fresh) return showAlert(`The server does not answer. This is the run as of ${clock(shown.time)}.`);
  shown = fresh;
  draw();
}

addEventListener("resize", draw);
addEventListener("pointermove", (event) => showTip(event, event.target.closest?.("[data-tip]")?.dataset.tip));
watchTimeline();
draw();
if (shown.live) setTimeout(refresh, REFRESH_MILLISECONDS);
