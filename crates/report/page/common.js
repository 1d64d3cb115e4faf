// What every part of the page uses: elements, units, colours and the tooltip.

const byId = (id) => document.getElementById(id);
const colour = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);
const canvasFont = (pixels) => `${pixels}px ${getComputedStyle(document.body).fontFamily}`;
const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);
const greatest = (numbers) => numbers.reduce((most, number) => Math.max(most, number), 0);

/** Children that are strings become text, so nothing that a machine reported is ever read as HTML. */
function element(tag, attributes, ...children) {
  const made = document.createElement(tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  made.append(...children);
  return made;
}

function table(headings, rows) {
  const row = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  const body = element("tbody", {}, ...rows.map((cells) => row("td", cells)));
  return element("table", {}, element("thead", {}, row("th", headings)), body);
}

/** Makes a format that shows a missing number as a dash. */
const orDash = (format) => (value) => (value == null ? "–" : format(value));
const digits = (value, count) => value.toLocaleString("en", { maximumSignificantDigits: count });
const number = orDash((value) => digits(value, 4));
const percent = orDash((share) => (share > 0 && share < 0.005 ? "<1%" : `${Math.round(100 * share)}%`));
const clock = (unixSeconds) =>
  new Date(1000 * unixSeconds).toLocaleString([], { dateStyle: "medium", timeStyle: "medium" });
const counted = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

const inUnits = (units) =>
  orDash((value) => {
    const [size, unit] = units.findLast(([size]) => value >= size) ?? units[0];
    return value ? `${digits(value / size, 3)} ${unit}` : "0";
  });
const bytes = inUnits([
  [1, "B"],
  [1e3, "kB"],
  [1e6, "MB"],
  [1e9, "GB"],
  [1e12, "TB"],
]);
const duration = inUnits([
  [1e-6, "µs"],
  [1e-3, "ms"],
  [1, "s"],
  [60, "min"],
  [3600, "h"],
]);

/** Fills `grid`'s rows evenly, so that no card is left alone in the last. */
function balance(grid, leastPixels) {
  const cards = [...grid.children].filter((card) => !card.hidden).length;
  const rows = Math.ceil(cards / Math.max(1, Math.floor(grid.clientWidth / leastPixels)));
  grid.style.setProperty("--columns", Math.ceil(cards / rows));
}

/** Shows `text` by the pointer, or hides the tooltip if there is none. */
function showTip(event, text) {
  const tip = byId("tip");
  tip.hidden = !text;
  tip.textContent = text ?? "";
  tip.style.left = `${Math.max(0, Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 20))}px`;
  tip.style.top = `${Math.min(event.clientY + 14, innerHeight - tip.offsetHeight - 8)}px`;
}
