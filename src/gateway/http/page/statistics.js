// The status page's plots of /v1/statistics, for administrators. Uses the functions of page.js.
"use strict";

const STATISTICS_INTERVAL_MS = 60000;
const STATISTICS_DAY_COUNT = 30;
const DAY_MS = 86400000;

let statistics = null;
let statisticsTime = -Infinity;

const sumCounts = (counts) => counts.reduce((sum, count) => sum + count, 0);
const formatDevice = (item) => `${item.device || "Unnamed device"}${item.view ? `, ${item.view}` : ""}`;
const formatVersion = (item) => `${item.model} ${item.model_version.slice(0, 8)}`;
const formatMeasure = (item) => (item.label ? `the score of ${item.label}` : "the images' brightness");
const formatSource = (item) => `${formatVersion(item)}: ${formatDevice(item)}`;

// `series` has a class name and a value or null for each column. `getName(index)` is a column's text on the axis.
function drawColumns(id, series, getName) {
  const plot = getElement(id);
  const columnCount = series[0][1].length;
  const { getX, getY, step, bottom } = drawValueAxis(plot, columnCount, Math.max(0, ...series.flatMap(([, values]) => values)));
  const width = (0.8 * step) / series.length;
  series.forEach(([className, values], seriesIndex) => {
    values.forEach((value, index) => {
      const box = { x: getX(index) - 0.4 * step + seriesIndex * width, y: getY(value), width, height: bottom - getY(value) };
      if (value) plot.append(createShape("rect", { class: className, ...box }));
    });
  });
  for (const index of [1, Math.floor(columnCount / 2), columnCount - 2]) {
    plot.append(createShape("text", { x: getX(index), y: bottom + 16, "text-anchor": "middle" }, getName(index)));
  }
}

// Keeps the selection if it is still among `names`.
function fillSelection(id, names, defaultName) {
  const select = getElement(id);
  const previous = select.length > 0 ? select.value : null;
  showList(id, [...new Set(names)], (name) => new Option(name || "(image brightness)", name));
  select.value = names.includes(previous) ? previous : (defaultName ?? names[0] ?? "");
  return select.value;
}

function drawStatistics() {
  const liveGroups = statistics.groups.filter((group) => !group.is_backfill && group.model_version);
  const shift = statistics.comparisons.find((comparison) => comparison.is_shifted);
  const source = fillSelection("statistics-source", liveGroups.map(formatSource).sort(), shift && formatSource(shift));
  const groups = liveGroups.filter((group) => formatSource(group) === source);
  const labels = groups.flatMap((group) => Object.keys(group.labels));
  const label = fillSelection("statistics-label", labels, labels.includes(shift?.label) ? shift.label : null);

  const comparison = statistics.comparisons.find((item) => formatSource(item) === source && item.label === label);
  const [baseline, recent] = ["baseline_scores", "recent_scores"].map((key) => comparison?.[key] ?? [0, ...statistics.score_edges].fill(0));
  const getPercentages = (counts) => counts.map((count) => (100 * count) / (sumCounts(counts) || 1));
  const getScoreName = (index) => `≥ ${+statistics[label ? "score_edges" : "brightness_edges"][index - 1].toPrecision(4)}`;
  drawColumns("score-plot", [["secondary", getPercentages(baseline)], ["primary", getPercentages(recent)]], getScoreName);
  getElement("score-counts").textContent = `(${sumCounts(baseline)} and ${sumCounts(recent)} scans)`;

  const days = Array.from({ length: STATISTICS_DAY_COUNT }, (_, index) =>
    new Date(Date.parse(statistics.today) - (STATISTICS_DAY_COUNT - 1 - index) * DAY_MS).toISOString().slice(0, 10),
  );
  const listDailyCounts = (getCount) => days.map((day) => sumCounts(groups.filter((group) => group.day === day).map((group) => getCount(group) ?? 0)));
  const scanCounts = listDailyCounts((group) => sumCounts(Object.values(group.outcomes)));
  const positiveCounts = listDailyCounts((group) => group.labels[label]?.findings.positive);
  drawColumns("positive-plot", [["secondary", scanCounts], ["primary", positiveCounts]], (index) => days[index].slice(5));

  const edges = statistics.turnaround_edges_s;
  const turnaround = [0, ...edges].map((_, index) => sumCounts(groups.map((group) => group.turnaround[index] ?? 0)));
  const getTimeName = (index) => (edges[index - 1] < 60 ? `≥ ${edges[index - 1]} s` : `≥ ${edges[index - 1] / 60} min`);
  drawColumns("turnaround-plot", [["primary", turnaround]], getTimeName);
}

function showDriftFlags() {
  const shifts = statistics.comparisons.filter((comparison) => comparison.is_shifted);
  const flags = [
    ...shifts.map((shift) => `${formatDevice(shift)}: ${formatMeasure(shift)} differs from its baseline (${formatVersion(shift)})`),
    ...statistics.silent_devices.map((device) => `${formatDevice(device)}: no image since ${device.last_day}`),
  ];
  showList("drift-flags", flags, (text) => createElement("li", "error", text));
}

async function refreshStatistics(isAdministrator) {
  getElement("statistics").hidden = !isAdministrator;
  if (!isAdministrator || performance.now() < statisticsTime + STATISTICS_INTERVAL_MS) return;
  statisticsTime = performance.now();
  try {
    statistics = await fetchJson(`v1/statistics?day_count=${STATISTICS_DAY_COUNT}`);
    showDriftFlags();
    drawStatistics();
  } catch (error) {
    showList("drift-flags", [`These figures are out of date: ${error.message}`], (text) => createElement("li", "error", text));
  }
}

for (const id of ["statistics-source", "statistics-label"]) document.getElementById(id).addEventListener("change", drawStatistics);
