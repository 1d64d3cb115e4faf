// The words and the tables: the heading, the key figures, the stalls and the latest saved epochs.

const METRICS = {
  f1: "F1",
  macro_f1: "macro-F1",
  roc_auc: "ROC-AUC",
  average_precision: "average precision",
  r2: "R²",
  mrr: "MRR",
};
const MODELS = { gcn: "GCN", gcnii: "GCNII", sage: "GraphSAGE" };
const OPTIMIZERS = { adam: "Adam", adamw: "AdamW", muon: "Muon", sgd: "SGD", soap: "SOAP" };

// A forecast reads one version more than the pipeline is deep.
const stalenessBound = ({ training, optimizer }) =>
  training.staleness + (optimizer?.predict_weights && training.staleness > 0 ? 1 : 0);
const metricName = ({ metric }) =>
  metric?.startsWith("sampled_")
    ? `sampled ${metricName({ metric: metric.replace("sampled_", "") })}`
    : (METRICS[metric] ?? metric?.replace("hits", "Hits") ?? "score");
const capitalised = (text) => text[0].toUpperCase() + text.slice(1);

function modelName({ job: { model }, module }) {
  if (model.kind === "custom") return module ?? "a custom model";
  return `${MODELS[model.kind] ?? model.kind}, ${counted(model.num_layers, "layer")} of ${model.hidden_channels}`;
}

function drawHeading(data) {
  const { name, status, job, plan, live, time } = data;
  document.title = `${name}: ${status.state} · Stratum`;
  byId("name").textContent = name;
  Object.assign(byId("state"), { textContent: status.state, className: status.state });
  const { model, optimizer, training } = job;
  const facts = [
    model && modelName(data),
    optimizer && `${OPTIMIZERS[optimizer.kind] ?? optimizer.kind} at ${optimizer.lr}`,
    training?.precision,
    training && `staleness ${stalenessBound(job)}`,
    plan && `${counted(plan.partitions, "partition")} × ${counted(plan.stages, "stage")}`,
    plan && counted(plan.machines, status.emulated ? "emulated machine" : "machine"),
  ];
  byId("job").textContent = facts.filter(Boolean).join(" · ");
  byId("as-of").textContent = `${live ? "Live, as" : "As"} of ${clock(time)}`;
  showAlert(status.reason && `${status.state === "stalled" ? "Stalled" : "Failed"}: ${status.reason}`);
}

function showAlert(text) {
  Object.assign(byId("alert"), { textContent: text, hidden: !text });
}

/**
 * Over the latest epochs, by the clock, so that stalls count against it. Epochs that were inherited or logged late
 * have their lines within a moment, so it is never faster than their own seconds allow.
 */
function epochsPerHour({ epoch, time, seconds }) {
  const count = Math.min(time.length, 100);
  const epochs = epoch.at(-1) - epoch.at(-count) + 1;
  const byClock = (time.at(-1) - time.at(-count) + seconds.at(-count)) / epochs;
  const byWork = seconds.slice(-count).reduce((sum, each) => sum + each, 0) / count;
  return count ? 3600 / Math.max(byClock, byWork) : null;
}

/** For each that the run has, a label, a value and a note. */
function keyFigures(data) {
  const { status, curves, plan, job, outages, stalled_seconds } = data;
  const [rate, best] = [epochsPerHour(curves), data.headline];
  const [peak, traffic] = [curves.peak_node_bytes.at(-1), curves.traffic_bytes.at(-1)];
  const left = status.state === "training" && rate && (3600 * (status.epochs - status.epoch)) / rate;
  return [
    [
      "Saved epochs",
      `${status.doubt ? "at least " : ""}${status.epoch.toLocaleString("en")}`,
      `of ${status.epochs?.toLocaleString("en") ?? "?"}${left ? `, ${duration(left)} left` : ""}`,
    ],
    [
      "Epochs an hour",
      orDash((value) => digits(value, 3))(rate),
      plan && `planned: ${digits(3600 / plan.epoch_seconds, 3)}`,
    ],
    best && [
      `Validation ${metricName(data)}`,
      number(best.val_score),
      `epoch ${best.epoch}; test ${number(best.test_score)}`,
    ],
    peak && [
      "Fullest node",
      bytes(peak),
      plan && `${percent(peak / plan.cap_bytes)} of ${bytes(plan.cap_bytes)} cap`,
    ],
    traffic && [
      "Traffic an epoch",
      bytes(traffic),
      plan?.naive_bytes && `${percent(traffic / plan.naive_bytes)} of a naive split`,
    ],
    job.training?.staleness > 0 && [
      "Oldest weights used",
      counted(greatest(curves.staleness_seen), "step"),
      `the job allows ${stalenessBound(job)}`,
    ],
    ["Stalls", `${outages.length}`, stalled_seconds && `${duration(stalled_seconds)} in all`],
  ].filter(Boolean);
}

function drawFigures(data) {
  const card = ([label, value, note]) =>
    element(
      "section",
      { "aria-label": label },
      element("small", {}, label),
      element("strong", {}, value),
      element("small", {}, note || ""),
    );
  byId("figures").replaceChildren(...keyFigures(data).map(card));
  balance(byId("figures"), 165);
}

/** From the save before a stall to the one after: noticing it and redoing work take time too. */
function gapAround(began, times) {
  const next = times.findIndex((time) => time > began);
  return next > 0 ? times[next] - times[next - 1] : null;
}

function drawStalls({ outages, curves }) {
  const rows = outages
    .toReversed()
    .map(({ began, ended, epoch, reasons }) => [
      clock(began),
      `${epoch}`,
      ended ? duration(ended - began) : "not over",
      duration(gapAround(began, curves.time)),
      reasons.join("; "),
    ]);
  const none = element("p", { class: "note" }, "There has been no stall.");
  byId("stalls").replaceChildren(
    rows.length ? table(["Stalled at", "Epoch", "For", "Save to save", "Why"], rows) : none,
  );
}

function drawRemarks({ remarks }) {
  const rows = remarks.toReversed().map(({ time, epoch, text }) => [clock(time), `${epoch}`, text]);
  byId("slowness").hidden = !rows.length;
  byId("remarks").replaceChildren(table(["At", "Epoch", "What"], rows));
}

function drawSaved(data) {
  const { latest, status, plan } = data;
  const rows = latest
    .toReversed()
    .map((saved) => [
      `${saved.epoch}`,
      number(saved.loss),
      number(saved.val_score),
      duration(saved.seconds),
      saved.machines.join(", "),
      element("code", { title: saved.weights_sha256 }, saved.weights_sha256.slice(0, 16)),
    ]);
  byId("saved").replaceChildren(
    table(["Epoch", "Loss", `Validation ${metricName(data)}`, "Took", "Held by", "Weights' SHA-256"], rows),
  );
  byId("emulated").hidden = !(plan && status.emulated);
}
