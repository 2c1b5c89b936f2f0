import { createShape } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";

/** @import {LatencyInterval} from "./api.js" */

const plot = { left: 60, right: 730, top: 12, bottom: 176 };
const volumeBottom = 226;
const intervalMilliseconds = 10_000;

/**
 * @param {number} value
 * @returns {number} the smallest of 1, 2, 4 or 8 times a power of ten that is at least value
 */
function roundScale(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([1, 2, 4, 8].find((step) => step * power >= value) ?? 10);
}

/**
 * Plots p50 and p99 over the number of catch-ups. A line breaks where no catch-up ended.
 * @param {LatencyInterval[]} intervals oldest first, not empty
 * @param {number} now in milliseconds since 1970, by the server's clock
 * @returns {SVGElement}
 */
export function createLatencyChart(intervals, now) {
  const points = intervals.map((interval) => ({ ...interval, time: Date.parse(interval.start) }));
  const start = Math.min(points[0].time, now - 120_000) - intervalMilliseconds / 2;
  const end = now + intervalMilliseconds / 2;
  const maxSeconds = roundScale(Math.max(0.004, ...points.map((point) => point.p99_seconds)));
  const maxCount = Math.max(...points.map((point) => point.count));
  const scaleTime = (/** @type {number} */ time) => plot.left + ((time - start) / (end - start)) * (plot.right - plot.left);
  const scaleSeconds = (/** @type {number} */ seconds) => plot.bottom - (seconds / maxSeconds) * (plot.bottom - plot.top);
  const chart = createShape("svg", { class: "chart", viewBox: "0 0 750 250", role: "img", "aria-label": "Catch-up latency over time" });

  for (const fraction of [0, 0.25, 0.5, 0.75, 1]) {
    const y = scaleSeconds(maxSeconds * fraction);
    const time = start + (end - start) * fraction;
    const label = new Date(time).toLocaleTimeString("en-GB", { timeStyle: end - start < 600_000 ? "medium" : "short" });
    chart.append(
      createShape("line", { class: "grid", x1: plot.left, x2: plot.right, y1: y, y2: y }),
      createShape("text", { x: plot.left - 8, y: y + 4, "text-anchor": "end" }, formatDuration(maxSeconds * fraction)),
      createShape("text", { x: scaleTime(time), y: 244, "text-anchor": fraction === 1 ? "end" : "middle" }, label));
  }
  chart.append(createShape("text", { x: plot.left - 8, y: volumeBottom - 28, "text-anchor": "end" }, formatCount(maxCount)));
  const barWidth = Math.max(1, (scaleTime(start + intervalMilliseconds) - plot.left) * 0.8);
  for (const point of points) {
    const height = Math.max(1, (36 * point.count) / maxCount);
    const summary = `${new Date(point.time).toLocaleString("en-GB")}: ${formatCount(point.count)} catch-ups, ` +
      `p50 ${formatDuration(point.p50_seconds)}, p99 ${formatDuration(point.p99_seconds)}`;
    chart.append(createShape("rect", { class: "volume", x: scaleTime(point.time) - barWidth / 2, y: volumeBottom - height, width: barWidth, height, rx: 1.5 },
      createShape("title", {}, summary)));
  }
  for (const series of /** @type {const} */ (["p99", "p50"])) {
    const positions = points.map((point) => `${scaleTime(point.time).toFixed(1)} ${scaleSeconds(point[`${series}_seconds`]).toFixed(1)}`);
    const isJoined = (/** @type {number} */ index) => points[index]?.time - points[index - 1]?.time <= intervalMilliseconds;
    const line = positions.map((position, index) => (isJoined(index) ? "L" : "M") + position);
    // A zero-length segment with round caps is a dot. One marks the end of each line.
    const dots = positions.filter((_, index) => !isJoined(index + 1)).map((position) => `M${position}h0`);
    chart.append(createShape("path", { class: `series ${series}`, d: line.join("") }), createShape("path", { class: `dots ${series}`, d: dots.join("") }));
  }
  return chart;
}
