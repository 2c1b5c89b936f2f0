import { fetchDevices } from "./api.js";
import { createBadge, createCard, createElement, createPager, createSearch, createTable } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";
import { formatChangedLink, parseSkip, removeParameter } from "./route.js";

/** @import {PageContext} from "./main.js" */

/** @type {Record<string, {label: string, tone: "good" | "neutral" | "warning" | "bad"}>} */
const deviceStates = {
  connected: { label: "Connected", tone: "good" },
  day: { label: "Within a day", tone: "neutral" },
  week: { label: "1 to 7 days", tone: "neutral" },
  three_weeks: { label: "1 to 3 weeks", tone: "warning" },
  stale: { label: "Stale", tone: "bad" },
  never: { label: "Never synced", tone: "neutral" },
  moved: { label: "Moved", tone: "neutral" },
  revoked: { label: "Revoked", tone: "neutral" },
};

/**
 * Returns the entries of deviceStates, without the exceptional states that no device is in.
 * @param {Record<string, number>} counts
 */
export function listDeviceStates(counts) {
  return Object.entries(deviceStates).filter(([state]) => counts[state] || !["never", "moved", "revoked"].includes(state));
}

/**
 * @param {PageContext} context
 * @returns {Promise<Node[]>}
 */
export async function renderDevices({ overview, database, parameters }) {
  const { state = "", search = "" } = parameters;
  const skip = parseSkip(parameters);
  const page = await fetchDevices({ database, state, search, skip });
  if (page.devices.length === 0 && skip > 0) return renderDevices({ overview, database, parameters: removeParameter(parameters, "skip") });
  const tabs = [
    ["", "All"],
    ["pending", `Unsent work · ${formatCount(page.pending_count)}`],
    ...listDeviceStates(page.counts).map(([key, { label }]) => [key, `${label} · ${formatCount(page.counts[key] ?? 0)}`]),
  ].map(([key, label]) => createElement("a", { href: formatChangedLink({ state: key, skip: 0 }), "aria-current": key === state && "true" }, label));
  const rows = page.devices.map((device) => [
    createElement("strong", {}, device.name),
    device.role,
    device.version || "unknown",
    createBadge(deviceStates[device.state].label, deviceStates[device.state].tone),
    !device.last_contact ? "never" : createElement("time", { title: device.last_contact },
      device.state === "connected" && !device.lag_seconds ? "now" : `${formatDuration(Math.max(1, Math.round((Date.parse(page.time) - Date.parse(device.last_contact)) / 1000)))} ago`),
    device.lag_seconds ? formatDuration(device.lag_seconds) : "none",
    formatCount(device.set_aside_count),
    formatCount(device.pending_edits),
    formatCount(device.refused_count),
    device.server ?? "",
    device.groups?.join(", ") ?? "",
  ]);
  const end = skip + rows.length;
  return [
    createElement("div", { class: "tabs" }, ...tabs),
    createCard("Least recently seen first", createSearch("Device name", search, (value) => formatChangedLink({ search: value.trim(), skip: 0 })),
      createTable(["Device", "Role", "Version", "State", "#Last contact", "#Lag", "#Set aside", "#Pending", "#Refused", "Server", "Groups"], rows, "No device matches."),
      createPager(`${formatCount(Math.min(skip + 1, end))}–${formatCount(end)} of ${formatCount(page.match_count)}`, {
        Previous: skip > 0 ? formatChangedLink({ skip: Math.max(0, skip - page.page_length) }) : undefined,
        Next: end < page.match_count ? formatChangedLink({ skip: end }) : undefined,
      })),
  ];
}
