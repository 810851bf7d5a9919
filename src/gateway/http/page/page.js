// The status page. Text enters the document only as text nodes, never as markup.
"use strict";

const REFRESH_INTERVAL_MS = 1000;
const UPLOAD_CONCURRENCY = 4; // A browser opens six connections per host, and the refresh needs one.
const MAX_SHOWN_SCORE_COUNT = 20;
const INTERFACE_NAMES = { upload: "Upload", inference_protocol: "KServe V2", dicom: "DICOM" };
const SKIP_CAUSE_NAMES = {
  modality: "Other modality",
  body_part: "Other body part",
  no_body_part: "No body part given",
  view: "Other or ambiguous view",
  for_processing: "Unprocessed detector data",
  quality_control: "Quality control",
  not_anatomy: "Dose screen or document",
  colour: "Colour",
  no_contrast: "No contrast",
  erased: "Erased earlier",
};
const VERDICT_DESCRIPTIONS = {
  dropped: "failed a canary, and is not used",
  mismatch: "differs on a canary, and is not used",
};

const getElement = (id) => document.getElementById(id);
const sleepFor = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));
const formatSeconds = (seconds) => (seconds == null ? "–" : `${seconds.toFixed(2)} s`);
// [label, score, whether it is a positive finding], with those findings first.
const sortScores = ({ scores, findings = {} }) =>
  Object.entries(scores)
    .map(([label, score]) => [label, score, findings[label] === true])
    .sort((left, right) => right[2] - left[2] || right[1] - left[1]);

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

// location.origin omits the credentials that the page's address may hold, which fetch() refuses.
const fetchPath = (path, options) => fetch(new URL(path, location.origin + location.pathname), options);

async function fetchJson(path, options) {
  const response = await fetchPath(path, options);
  const body = await response.json();
  if (!response.ok && !body.request_id) throw Object.assign(new Error(body.error), { status: response.status });
  return body;
}

// Clears `plot`, and returns the mappings from a column's index and a value to coordinates.
function drawValueAxis(plot, columnCount, largestValue) {
  const [left, right, top, bottom] = [42, plot.clientWidth - 2, 8, plot.clientHeight - 20];
  const magnitude = 10 ** Math.floor(Math.log10(largestValue || 1));
  const maximum = magnitude * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * magnitude >= largestValue);
  const step = (right - left) / columnCount;
  const getY = (value) => bottom - ((bottom - top) * value) / maximum;
  plot.replaceChildren();
  for (const value of [0, maximum / 2, maximum]) {
    plot.append(
      createShape("line", { x1: left, x2: right, y1: getY(value), y2: getY(value) }),
      createShape("text", { x: left - 6, y: getY(value) + 4, "text-anchor": "end" }, `${+value.toPrecision(3)}`),
    );
  }
  return { getX: (index) => left + (index + 0.5) * step, getY, step, right, bottom };
}

// The same, with a column for each interval of `history` and a time axis.
function drawAxes(plot, history, largestValue) {
  const { getX, getY, step, right, bottom } = drawValueAxis(plot, history.intervals.length, largestValue);
  for (let ageS = 0; ageS < history.intervals.length * history.interval_s; ageS += 60) {
    const position = { x: right - (ageS / history.interval_s) * step, y: bottom + 16 };
    const label = ageS ? `−${ageS / 60} min` : "now";
    plot.append(createShape("text", { ...position, "text-anchor": ageS ? "middle" : "end" }, label));
  }
  return { getX, getY, step };
}

function drawThroughput(history) {
  const plot = getElement("throughput-plot");
  const rates = history.intervals.map((interval) =>
    [interval.succeeded_count, interval.succeeded_count + interval.failed_count].map((count) => count / history.interval_s),
  );
  const { getX, getY, step } = drawAxes(plot, history, Math.max(...rates.flat()));
  rates.forEach(([succeeded, total], index) => {
    for (const [className, low, high] of [["primary", 0, succeeded], ["failure", succeeded, total]]) {
      const box = { x: getX(index) - 0.38 * step, y: getY(high), width: 0.76 * step, height: getY(low) - getY(high) };
      const opacity = index === rates.length - 1 ? 0.35 : 1; // The last interval is incomplete.
      if (high > low) plot.append(createShape("rect", { class: className, rx: 1.5, opacity, ...box }));
    }
  });
}

function drawLatency(history) {
  const plot = getElement("latency-plot");
  const { getX, getY } = drawAxes(plot, history, Math.max(...history.intervals.map((item) => item.latency_p99_s ?? 0)));
  for (const [key, className] of [["latency_p99_s", "primary"], ["latency_p50_s", "secondary"]]) {
    let outline = "";
    history.intervals.forEach((interval, index) => {
      if (interval[key] == null) return;
      const [cx, cy] = [getX(index), getY(interval[key])];
      outline += `${history.intervals[index - 1]?.[key] == null ? "M" : "L"}${cx} ${cy}`;
      plot.append(createShape("circle", { class: className, cx, cy, r: 2 }));
    });
    plot.append(createShape("path", { class: className, d: outline }));
  }
}

function showReadiness(isReady, label, reason) {
  Object.assign(getElement("readiness"), { textContent: label, className: `badge ${isReady ? "succeeded" : "failed"}` });
  Object.assign(getElement("unready-reason"), { textContent: reason, hidden: isReady });
}

function showFigures({ history, spool }) {
  const lastMinute = history.intervals.slice(-1 - 60 / history.interval_s, -1); // The last interval is incomplete.
  const succeededCount = lastMinute.reduce((sum, interval) => sum + interval.succeeded_count, 0);
  getElement("throughput").textContent = (succeededCount / 60).toFixed(1);
  getElement("latency").textContent = formatSeconds(history.latency_p99_s);
  getElement("pending").textContent = spool.urgent_count + spool.live_count + spool.backfill_count;
  const usedFraction = Math.max(spool.used_bytes / spool.limit_bytes, spool.result_bytes / spool.result_limit_bytes);
  getElement("spool").textContent = `${(100 * usedFraction).toFixed(1)}%`;
  getElement("undelivered").textContent = spool.undelivered_count ? `Undelivered reports: ${spool.undelivered_count}` : "";
  getElement("refused-reports").hidden = spool.refused_count === 0;
  getElement("refused-count").textContent = spool.refused_count;
  getElement("overdue-reports").hidden = spool.overdue_count === 0;
  getElement("overdue-count").textContent = spool.overdue_count;
  getElement("held-reports").hidden = spool.held_count === 0;
  getElement("held-count").textContent = spool.held_count;
  getElement("misfiled-reports").hidden = spool.misfiled_count === 0;
  getElement("misfiled-count").textContent = spool.misfiled_count;
}

function createPairItem(pair) {
  return createElement(
    "li", "",
    createElement("strong", "", `Pair ${pair.id}`),
    createElement("span", `badge ${pair.ready ? "succeeded" : "failed"}`, pair.ready ? "ready" : "unavailable"),
    createElement("span", "muted", pair.ready ? `scans in flight: ${pair.scan_count}` : pair.reason),
  );
}

function createVerdictItem({ pair_id: pairId, verdict, model_version: version }) {
  return createElement(
    "li", "",
    createElement("strong", "", `Pair ${pairId}`),
    createElement("span", "badge failed", verdict),
    createElement("span", "muted", `${VERDICT_DESCRIPTIONS[verdict]} (version ${version.slice(0, 8)})`),
  );
}

function createSkippedItem([cause, count]) {
  return createElement("li", "", createElement("strong", "", SKIP_CAUSE_NAMES[cause]), createElement("span", "badge pending", count));
}

function showSkippedImages(countsByCause) {
  const entries = Object.entries(countsByCause).filter(([, count]) => count > 0);
  const totalCount = entries.reduce((sum, [, count]) => sum + count, 0);
  getElement("skipped-summary").textContent = `${totalCount} not eligible for the model since the gateway started`;
  showList("skipped", entries, createSkippedItem);
}

function createUnapprovedItem([entry, count]) {
  return createElement("li", "", createElement("span", "badge pending", count), " ", createElement("code", "", entry));
}

function showUnapprovedDescriptions(countsByEntry) {
  const entries = Object.entries(countsByEntry).sort(([, first], [, second]) => second - first);
  getElement("unapproved-hint").hidden = entries.length === 0;
  showList("unapproved", entries, createUnapprovedItem);
}

function createMisfiledItem(report) {
  const uids = report.recheck.misfiled_instance_uids;
  const detail = uids.length > 0 ? `instances ${uids.join(", ")}` : report.recheck.alert_detail;
  const subject = report.study_instance_uid ? `Study ${report.study_instance_uid}` : `Request ${report.request_id}`;
  return createElement("li", "", createElement("code", "", `${subject}, ${detail}`));
}

function createRequestRow(request) {
  const link = createElement("a", "", request.request_id.slice(0, 8));
  link.href = `v1/requests/${request.request_id}`;
  const [label, score] = (request.scores && sortScores(request)[0]) || [];
  return createElement(
    "tr", "",
    createElement("td", "", new Date(request.accepted_at).toLocaleTimeString()),
    createElement("td", "", link),
    createElement("td", "", INTERFACE_NAMES[request.interface]),
    createElement("td", "", request.priority),
    createElement("td", "", `${request.model} `, createElement("span", "muted", request.model_version?.slice(0, 8) ?? "")),
    createElement("td", "", createElement("span", `badge ${request.status}`, request.status),
      createElement("span", "muted", request.superseded_by ? " superseded" : "")),
    createElement("td", "number", formatSeconds(request.latency_s)),
    createElement("td", request.error ? "error" : "",
      request.error ?? (label ? `${label} ${score.toFixed(3)}` : request.is_out_of_range ? "Out of range: no score" : ""),
      request.is_out_of_range === null ? " (range not checked)" : ""),
  );
}

// Leaves an unchanged list alone, so that a selection or the keyboard focus in it survives a refresh.
function showList(id, items, createItem) {
  const [list, serialized] = [getElement(id), JSON.stringify(items)];
  if (list.shownItems !== serialized) list.replaceChildren(...items.map(createItem));
  list.shownItems = serialized;
}

function showStatus(status) {
  getElement("gateway-name").textContent = status.name;
  showReadiness(status.ready, status.ready ? "Ready" : "Not ready", status.reason);
  const modelInput = getElement("model-name");
  modelInput.defaultValue ||= status.default_model || (status.recent_requests[0]?.model ?? "");
  showFigures(status);
  drawThroughput(status.history);
  drawLatency(status.history);
  const readyCount = status.pairs.filter((pair) => pair.ready).length;
  getElement("pair-summary").textContent = `${readyCount} ready, ${status.pairs.length} in use, ${status.fleet_size} in the fleet`;
  showList("pairs", status.pairs, createPairItem);
  showList("verdicts", status.canary_verdicts, createVerdictItem);
  showSkippedImages(status.skipped_instances);
  showUnapprovedDescriptions(status.unapproved_descriptions ?? {});
  showList("misfiled", status.misfiled_reports ?? [], createMisfiledItem);
  showList("requests", status.recent_requests, createRequestRow);
  refreshStatistics("misfiled_reports" in status); // Only an administrator gets that key.
}

async function refreshPeriodically() {
  for (;;) {
    try {
      showStatus(await fetchJson("v1/status", { signal: AbortSignal.timeout(5000) }));
    } catch (error) {
      showReadiness(false, "Unreachable", `The figures below are out of date: ${error.message}`);
    }
    await sleepFor(REFRESH_INTERVAL_MS);
  }
}

function createScoreRow([label, score, isPositive]) {
  const fill = createElement("div", "");
  fill.style.width = `${100 * Math.min(Math.max(score, 0), 1)}%`;
  const name = Object.assign(createElement("span", "", label), { title: label });
  return createElement("div", isPositive ? "score positive" : "score", name, createElement("div", "bar", fill), createElement("span", "number", score.toFixed(3)));
}

function createPreview(file) {
  const preview = createElement("div", "preview", "No preview");
  const image = Object.assign(new Image(), { alt: "", src: URL.createObjectURL(file) });
  image.decode().then(() => preview.replaceChildren(image), () => {}).finally(() => URL.revokeObjectURL(image.src));
  return preview;
}

function describeFindings(request) {
  const labels = sortScores(request).filter(([, , isPositive]) => isPositive).map(([label]) => label);
  return createElement("div", "findings", `Positive findings: ${labels.join(", ") || "none"}`);
}

// The gateway draws on the file that this browser sends, so the page can show no other client's scan.
async function fetchOverlay(request, file) {
  try {
    const response = await fetchPath(`v1/requests/${request.request_id}/overlay`, { method: "POST", body: file });
    if (!response.ok) throw new Error((await response.json()).error);
    const url = URL.createObjectURL(await response.blob());
    const image = Object.assign(new Image(), { alt: `The result, drawn on ${file.name}`, src: url });
    return Object.assign(createElement("a", "overlay", image), { href: url, target: "_blank" });
  } catch (error) {
    return createElement("div", "overlay muted", `No overlay: ${error.message}`);
  }
}

// Adds the file to the list, and returns the function that classifies it. The file's name is never sent.
function addUpload(file, modelName) {
  const badge = createElement("span", "badge pending", "pending");
  const details = createElement("div", "");
  const heading = createElement("div", "card-header", createElement("strong", "file-name", file.name), badge);
  const upload = createElement("div", "upload", createPreview(file), createElement("div", "", heading, details));
  getElement("uploads").prepend(upload);
  return async () => {
    try {
      if (!modelName) throw new Error("Enter the model's name first.");
      let request = await fetchJson(`v1/models/${encodeURIComponent(modelName)}/requests`, { method: "POST", body: file });
      while (request.status === "pending") request = await pollRequest(request);
      if (request.error) throw new Error(request.error);
      Object.assign(badge, { className: "badge succeeded", textContent: formatSeconds(request.latency_s) });
      if (request.scores) details.append(...sortScores(request).slice(0, MAX_SHOWN_SCORE_COUNT).map(createScoreRow));
      if (request.notice) details.append(createElement("div", "findings", request.notice));
      if (request.findings) details.append(describeFindings(request));
      // The next upload does not wait: drawing takes longer with each positive finding, which a server would see.
      fetchOverlay(request, file).then((overlay) => upload.append(overlay));
    } catch (error) {
      Object.assign(badge, { className: "badge failed", textContent: "failed" });
      details.append(createElement("div", "error", error.message));
    }
  };
}

// An accepted request survives a restart of the gateway, so a network error (a TypeError) is retried.
async function pollRequest(request) {
  try {
    return await fetchJson(`v1/requests/${request.request_id}?wait_s=20`);
  } catch (error) {
    // A network error and a proxy's page have no status.
    if (error.status <= 500) throw error;
    await sleepFor(REFRESH_INTERVAL_MS);
    return request;
  }
}

const queuedUploads = [];
let runningUploadCount = 0;

function startQueuedUploads() {
  while (queuedUploads.length && runningUploadCount < UPLOAD_CONCURRENCY) {
    ++runningUploadCount;
    queuedUploads.shift()().finally(() => {
      --runningUploadCount;
      startQueuedUploads();
    });
  }
}

function classifyFiles(files) {
  queuedUploads.push(...Array.from(files, (file) => addUpload(file, getElement("model-name").value.trim())));
  startQueuedUploads();
}

getElement("file-input").addEventListener("change", ({ target }) => {
  classifyFiles(target.files);
  target.value = "";
});
for (const eventName of ["dragover", "dragleave", "drop"]) {
  document.addEventListener(eventName, (event) => {
    event.preventDefault();
    document.body.classList.toggle("dragging", eventName === "dragover");
    if (eventName === "drop") classifyFiles(event.dataTransfer.files);
  });
}
refreshPeriodically();
