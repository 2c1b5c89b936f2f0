import { createElement, isolateStrings } from "./dom.js";
import { formatCount } from "./format.js";

/** @typedef {{left?: string, right?: string, changed: boolean}} DiffRow */

// Above this number of added and removed lines, those between the common prefix and suffix are paired by position.
const maxEditDistance = 3000;
const contextRowCount = 3;
const maxShownRowCount = 3000;

/**
 * Aligns two lists of lines along a longest common subsequence.
 * @param {string[]} left
 * @param {string[]} right
 * @returns {DiffRow[]}
 */
export function alignLines(left, right) {
  const shorter = Math.min(left.length, right.length);
  let prefix = 0;
  let suffix = 0;
  while (prefix < shorter && left[prefix] === right[prefix]) prefix++;
  while (prefix + suffix < shorter && left.at(-1 - suffix) === right.at(-1 - suffix)) suffix++;
  const matches = findCommonLines(left.slice(prefix, left.length - suffix), right.slice(prefix, right.length - suffix));

  /** @type {DiffRow[]} */
  const rows = [];
  let [leftIndex, rightIndex] = [0, 0];
  const stops = [...matches.map(([row, column]) => [prefix + row, prefix + column]), [left.length - suffix, right.length - suffix], [left.length, right.length]];
  for (const [leftStop, rightStop] of stops) {
    while (leftIndex < leftStop || rightIndex < rightStop) {
      const row = { left: leftIndex < leftStop ? left[leftIndex++] : undefined, right: rightIndex < rightStop ? right[rightIndex++] : undefined };
      rows.push({ ...row, changed: row.left !== row.right });
    }
  }
  return rows;
}

/**
 * Myers's algorithm, whose cost follows the number of differences.
 * @param {string[]} left
 * @param {string[]} right
 * @returns {number[][]} pairs of indexes of equal lines, ascending
 */
function findCommonLines(left, right) {
  // reaches[distance][count] is the furthest row after distance edits, of which count removed a line of left.
  /** @type {Int32Array[]} */
  const reaches = [];
  const followsRemoval = (/** @type {number} */ distance, /** @type {number} */ count) =>
    count === distance || (count > 0 && reaches[distance - 1][count - 1] >= reaches[distance - 1][count]);
  const getStartRow = (/** @type {number} */ distance, /** @type {number} */ count) =>
    distance && (followsRemoval(distance, count) ? reaches[distance - 1][count - 1] + 1 : reaches[distance - 1][count]);
  for (let distance = 0; distance <= maxEditDistance; distance++) {
    reaches.push(new Int32Array(distance + 1));
    for (let count = 0; count <= distance; count++) {
      const shift = distance - 2 * count;
      let row = getStartRow(distance, count);
      while (row < left.length && left[row] === right[row + shift]) row++;
      reaches[distance][count] = row;
      if (row < left.length || row + shift < right.length) continue;
      const matches = [];
      for (let step = distance, removed = count; step >= 0; step--) {
        for (let match = reaches[step][removed] - 1; match >= getStartRow(step, removed); match--) matches.push([match, match + step - 2 * removed]);
        if (followsRemoval(step, removed)) removed--;
      }
      return matches.reverse();
    }
  }
  return [];
}

/**
 * Shows two texts side by side. Long runs of equal lines are collapsed, and a button shows each further maxShownRowCount rows.
 * @param {string} leftText
 * @param {string} rightText
 * @returns {HTMLElement}
 */
export function createDiff(leftText, rightText) {
  const rows = alignLines(leftText.split("\n"), rightText.split("\n"));
  const grid = createElement("div", { class: "diff" });
  const appendRows = (/** @type {number} */ start) => {
    let hiddenCount = 0;
    let shownCount = 0;
    const appendGap = () => {
      if (hiddenCount) grid.append(createElement("div", { class: "gap" }, `${formatCount(hiddenCount)} equal ${hiddenCount === 1 ? "line" : "lines"}`));
      hiddenCount = 0;
    };
    for (let index = start; index < rows.length; index++) {
      const row = rows[index];
      if (!rows.slice(Math.max(0, index - contextRowCount), index + contextRowCount + 1).some((other) => other.changed)) {
        hiddenCount++;
        continue;
      }
      appendGap();
      if (shownCount++ === maxShownRowCount) {
        const click = () => {
          grid.lastElementChild?.remove();
          appendRows(index);
        };
        grid.append(createElement("button", { type: "button", class: "gap", click }, `Compare the remaining lines (${formatCount(rows.length - index)})`));
        return;
      }
      grid.append(
        createElement("div", { class: row.changed && row.left !== undefined && "left-only" }, isolateStrings(row.left ?? "")),
        createElement("div", { class: row.changed && row.right !== undefined && "right-only" }, isolateStrings(row.right ?? "")));
    }
    appendGap();
  };
  appendRows(0);
  return grid;
}
