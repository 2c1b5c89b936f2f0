import { fetchDevices } from "./api.js";
import { createLatencyChart } from "./chart.js";
import { listDeviceStates } from "./devices.js";
import { createBadge, createCard, createElement, createTable } from "./dom.js";
import { formatBytes, formatCount, formatDuration } from "./format.js";
import { formatChangedLink, formatLink } from "./route.js";

/** @import {DevicePage, Overview} from "./api.js" */
/** @import {PageContext} from "./main.js" */

/** @type {Record<string, number>} */
const rangeSeconds = { "15 min": 900, "1 h": 3600, "6 h": 21_600 };

/**
 * @param {PageContext} context
 * @returns {Promise<Node[]>}
 */
export async function renderOverview({ overview, database, parameters }) {
  const devices = database ? await fetchDevices({ database }) : undefined;
  const { sync, databases } = overview;
  const latest = sync.latency.at(-1);
  const sumOver = (/** @type {"document_count" | "conflict_count"} */ key) => databases.reduce((sum, entry) => sum + entry[key], 0);
  const conflicted = databases.find((entry) => entry.conflict_count && entry.name === database) ?? databases.find((entry) => entry.conflict_count);
  return [
    createElement("div", { class: "tiles" },
      createTile("Catch-up p99", latest ? formatDuration(latest.p99_seconds) : "–", latest ? `at ${new Date(latest.start).toLocaleTimeString("en-GB")}` : "no catch-up yet"),
      createTile("Sync sessions", formatCount(sync.active_sessions), `${formatCount(sync.queue_depth)} queued, ${formatCount(sync.failed_sessions)} failed`),
      createTile("Documents", formatCount(sumOver("document_count")), `${formatBytes(overview.disk_bytes)} on disk`),
      createTile("In conflict", formatCount(sumOver("conflict_count")), "documents to resolve", formatLink("conflicts", { database: conflicted?.name ?? database })),
      createTile("Stale devices", formatCount(devices?.counts.stale ?? 0), "not seen for three weeks", formatLink("devices", { state: "stale" }))),
    createElement("div", { class: "columns" }, createLatencyCard(overview, parameters.range ?? "1 h"), createContactCard(devices)),
    createCard("Databases", null, createTable(["Name", "#Documents", "#In conflict", "#Disk", "State"], databases.map((entry) => [
      createElement("a", { href: formatLink("documents", { database: entry.name }) }, entry.name),
      formatCount(entry.document_count),
      createElement("a", { href: formatLink("conflicts", { database: entry.name }) }, formatCount(entry.conflict_count)),
      formatBytes(entry.disk_bytes),
      createBadge(entry.compacting ? "compacting" : "idle", entry.compacting ? "warning" : "neutral"),
    ]), "This node has no database.")),
    createCard("Links and replications", null, createTable(["Type", "Source", "Target", "#Pending", "State"], overview.tasks.map((task) => [
      task.type, task.source, task.target, task.changes_pending === null ? "unknown" : formatCount(task.changes_pending),
      task.error ? createBadge(task.error, "bad") : createBadge("running", "good"),
    ]), "This node opens no connection to another.")),
  ];
}

/**
 * @param {string} label
 * @param {string} value
 * @param {string} detail
 * @param {string} [href]
 * @returns {HTMLElement}
 */
function createTile(label, value, detail, href) {
  return createElement(href ? "a" : "div", { class: "card tile", href },
    createElement("span", {}, label), createElement("strong", {}, value), createElement("small", {}, detail));
}

/**
 * @param {Overview} overview
 * @param {string} range a key of rangeSeconds
 * @returns {HTMLElement}
 */
function createLatencyCard(overview, range) {
  const now = Date.parse(overview.time);
  const intervals = overview.sync.latency.filter((interval) => now - Date.parse(interval.start) < rangeSeconds[range] * 1000);
  const tabs = Object.keys(rangeSeconds).map((label) =>
    createElement("a", { href: formatChangedLink({ range: label }), "aria-current": label === range && "true" }, label));
  return createCard("Catch-up latency", createElement("div", { class: "tabs" }, ...tabs),
    intervals.length ? createLatencyChart(intervals, now) : createElement("p", { class: "empty" }, "No device has caught up with this node in this range."),
    createElement("div", { class: "legend" }, createElement("span", { class: "p99" }, "p99"), createElement("span", { class: "p50" }, "p50"),
      createElement("span", { class: "volume" }, "catch-ups per 10 s")));
}

/**
 * @param {DevicePage | undefined} devices
 * @returns {HTMLElement}
 */
function createContactCard(devices) {
  const counts = devices?.counts ?? {};
  const total = Object.values(counts).reduce((sum, count) => sum + count, 0);
  return createCard("Devices by last contact", createElement("span", { class: "muted" }, formatCount(total)),
    ...listDeviceStates(counts).map(([state, { label, tone }]) =>
      createElement("a", { class: "bar", href: formatLink("devices", { state }) },
        createElement("span", {}, label), createElement("strong", {}, formatCount(counts[state] ?? 0)),
        createElement("progress", { class: tone, max: Math.max(total, 1), value: counts[state] ?? 0 }))));
}
