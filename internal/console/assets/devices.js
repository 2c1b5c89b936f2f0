import { fetchDevices } from "./api.js";
import { createBadge, createCard, createElement, createPager, createSearch, createTable } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";
import { formatChangedLink, removeParameter } from "./route.js";

/** @import {PageContext} from "./main.js" */

/** @type {Record<string, {label: string, tone: "good" | "neutral" | "warning" | "bad"}>} */
export const deviceStates = {
  connected: { label: "Connected", tone: "good" },
  day: { label: "Within a day", tone: "neutral" },
  week: { label: "1 to 7 days", tone: "neutral" },
  three_weeks: { label: "1 to 3 weeks", tone: "warning" },
  stale: { label: "Stale", tone: "bad" },
};

/**
 * @param {PageContext} context
 * @returns {Promise<Node[]>}
 */
export async function renderDevices({ overview, database, parameters }) {
  const { state = "", search = "" } = parameters;
  const skip = Number(parameters.skip ?? 0);
  const page = await fetchDevices({ database, state, search, skip });
  if (page.devices.length === 0 && skip > 0) return renderDevices({ overview, database, parameters: removeParameter(parameters, "skip") });
  const tabs = ["", ...Object.keys(deviceStates)].map((key) =>
    createElement("a", { href: formatChangedLink({ state: key, skip: 0 }), "aria-current": key === state && "true" },
      key ? `${deviceStates[key].label} · ${formatCount(page.counts[key] ?? 0)}` : "All"));
  const rows = page.devices.map((device) => [
    createElement("strong", {}, device.name),
    device.role,
    device.version || "unknown",
    createBadge(deviceStates[device.state].label, deviceStates[device.state].tone),
    createElement("time", { title: device.last_contact },
      device.state === "connected" ? "now" : `${formatDuration(Math.max(1, Math.round((Date.parse(page.time) - Date.parse(device.last_contact)) / 1000)))} ago`),
    device.lag_seconds ? formatDuration(device.lag_seconds) : "none",
    formatCount(device.set_aside_count),
  ]);
  const end = skip + rows.length;
  return [
    createElement("div", { class: "tabs" }, ...tabs),
    createCard("Least recently seen first", createSearch("Device name", search, (value) => formatChangedLink({ search: value, skip: 0 })),
      createTable(["Device", "Role", "Version", "State", "#Last contact", "#Lag", "#Set aside"], rows, "No device matches."),
      createPager(`${formatCount(Math.min(skip + 1, end))}–${formatCount(end)} of ${formatCount(page.match_count)}`, {
        Previous: skip > 0 ? formatChangedLink({ skip: Math.max(0, skip - page.page_length) }) : undefined,
        Next: end < page.match_count ? formatChangedLink({ skip: end }) : undefined,
      })),
  ];
}
