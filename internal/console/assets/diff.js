import { createElement } from "./dom.js";
import { formatCount } from "./format.js";

/** @typedef {{left?: string, right?: string, changed: boolean}} DiffRow */

// Above this table size, the lines between the common prefix and suffix are paired by position.
const maxTableCells = 4_000_000;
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
 * @param {string[]} left
 * @param {string[]} right
 * @returns {number[][]} pairs of indexes of equal lines, ascending
 */
function findCommonLines(left, right) {
  const width = right.length + 1;
  if ((left.length + 1) * width > maxTableCells) return [];
  const lengths = new Uint16Array((left.length + 1) * width);
  for (let row = left.length - 1; row >= 0; row--) {
    for (let column = right.length - 1; column >= 0; column--) {
      const cell = row * width + column;
      lengths[cell] = left[row] === right[column] ? lengths[cell + width + 1] + 1 : Math.max(lengths[cell + width], lengths[cell + 1]);
    }
  }
  const matches = [];
  for (let row = 0, column = 0; row < left.length && column < right.length;) {
    if (left[row] === right[column]) matches.push([row++, column++]);
    else if (lengths[(row + 1) * width + column] >= lengths[row * width + column + 1]) row++;
    else column++;
  }
  return matches;
}

/**
 * Shows two texts side by side. Long runs of equal lines are collapsed.
 * @param {string} leftText
 * @param {string} rightText
 * @returns {HTMLElement}
 */
export function createDiff(leftText, rightText) {
  const rows = alignLines(leftText.split("\n"), rightText.split("\n"));
  const grid = createElement("div", { class: "diff" });
  let hiddenCount = 0;
  let shownCount = 0;
  const appendGap = () => {
    const kind = shownCount < maxShownRowCount ? "equal lines" : "more lines, not compared here";
    if (hiddenCount) grid.append(createElement("div", { class: "gap" }, `${formatCount(hiddenCount)} ${kind}`));
    hiddenCount = 0;
  };
  for (const [index, row] of rows.entries()) {
    const nearChange = rows.slice(Math.max(0, index - contextRowCount), index + contextRowCount + 1).some((other) => other.changed);
    if (!nearChange || shownCount === maxShownRowCount) {
      hiddenCount++;
      continue;
    }
    appendGap();
    shownCount++;
    grid.append(
      createElement("div", { class: row.changed && row.left !== undefined && "left-only" }, row.left),
      createElement("div", { class: row.changed && row.right !== undefined && "right-only" }, row.right));
  }
  appendGap();
  return grid;
}
