// Draws a revision tree: one row per leaf, with runs of revisions between forks collapsed.

import { createShape } from "./dom.js";
import { abbreviateRevision, formatCount } from "./format.js";
import { formatChangedLink } from "./route.js";

/** @import {Leaf} from "./api.js" */

/**
 * A leaf and those of its ancestors that no earlier branch holds.
 * @typedef {object} Branch
 * @property {Leaf} leaf
 * @property {number} firstGeneration
 * @property {Branch} [parent] absent if the branch starts at a root
 * @property {Branch[]} children
 */

const rowHeight = 44;
const prunedWidth = 150;
const labelWidth = 230;

/**
 * @param {string} revision
 * @returns {number}
 */
function parseGeneration(revision) {
  return Number.parseInt(revision, 10);
}

/**
 * @param {Leaf[]} leaves
 * @param {Map<string, string | undefined>} parents
 * @returns {Branch[]} in row order: depth first, latest fork first, so that no lines cross
 */
function arrangeBranches(leaves, parents) {
  /** @type {Map<string, Branch>} */
  const owners = new Map();
  /** @type {Branch[]} */
  const roots = [];
  for (const leaf of leaves) {
    /** @type {Branch} */
    const branch = { leaf, firstGeneration: 0, children: [] };
    /** @type {string | undefined} */
    let revision = leaf.rev;
    for (; revision && !owners.has(revision); revision = parents.get(revision)) {
      owners.set(revision, branch);
      branch.firstGeneration = parseGeneration(revision);
    }
    branch.parent = revision ? owners.get(revision) : undefined;
    (branch.parent?.children ?? roots).push(branch);
  }
  /** @type {(branch: Branch) => Branch[]} */
  const flattenBranch = (branch) => [branch, ...branch.children.sort((a, b) => b.firstGeneration - a.firstGeneration).flatMap(flattenBranch)];
  return roots.flatMap(flattenBranch);
}

/**
 * @param {Leaf[]} leaves the leaves to draw, winner first
 * @param {Map<string, string | undefined>} parents
 * @param {string} selectedRevision
 * @returns {SVGElement}
 */
export function createTree(leaves, parents, selectedRevision) {
  const branches = arrangeBranches(leaves, parents);
  const getStart = (/** @type {Branch} */ branch) => branch.firstGeneration - (branch.parent ? 1 : 0);
  // Columns are evenly spaced whatever the distance in generations.
  const generations = [...new Set(branches.flatMap((branch) => [getStart(branch), parseGeneration(branch.leaf.rev)]))].sort((a, b) => a - b);
  const left = branches.some((branch) => !branch.parent && branch.firstGeneration > 1) ? prunedWidth : 30;
  const step = Math.max(44, Math.min(220, (1080 - left - labelWidth) / Math.max(1, generations.length - 1)));
  const scaleGeneration = (/** @type {number} */ generation) => left + generations.indexOf(generation) * step;
  const getY = (/** @type {Branch} */ branch) => 56 + branches.indexOf(branch) * rowHeight;
  const height = 40 + branches.length * rowHeight;
  const [axis, lines, nodes] = [createShape("g"), createShape("g"), createShape("g")];

  for (const generation of generations) {
    const x = scaleGeneration(generation);
    axis.append(createShape("line", { class: "grid", x1: x, x2: x, y1: 24, y2: height }),
      createShape("text", { x, y: 16, "text-anchor": "middle" }, formatCount(generation)));
  }
  for (const branch of branches) {
    const { leaf, parent, firstGeneration } = branch;
    const [startX, endX, y] = [scaleGeneration(getStart(branch)), scaleGeneration(parseGeneration(leaf.rev)), getY(branch)];
    const state = leaf.deleted ? "deleted" : leaf === leaves[0] ? "winner" : "conflict";
    const origin = parent ? `M${startX} ${getY(parent)}V${y - 14}q0 14 14 14` : `M${startX} ${y}`;
    lines.append(createShape("path", { class: `branch ${state}`, d: `${origin}H${endX}` }));
    if (!parent && firstGeneration > 1) {
      lines.append(createShape("path", { class: "pruned", d: `M8 ${y}H${startX}` }),
        createShape("text", { x: 8, y: y - 8 }, firstGeneration === 2 ? "1 pruned" : `1–${formatCount(firstGeneration - 1)} pruned`));
    }
    const length = parseGeneration(leaf.rev) - firstGeneration + 1;
    if (length > 1 && endX - startX > 110) lines.append(createShape("text", { x: endX - 14, y: y - 8, "text-anchor": "end" }, `${formatCount(length)} revisions`));
    nodes.append(
      createShape("circle", { class: "revision", cx: startX, cy: parent ? getY(parent) : y, r: 4 }),
      createShape("a", { class: `leaf ${state}`, href: formatChangedLink({ revision: leaf.rev }), "aria-current": leaf.rev === selectedRevision && "true" },
        createShape("title", {}, leaf.rev),
        createShape("circle", { cx: endX, cy: y, r: 7 }),
        createShape("text", { x: endX + 16, y: y + 4 }, createShape("tspan", { class: "mono" }, abbreviateRevision(leaf.rev)), createShape("tspan", { dx: 8 }, state))));
  }
  const width = left + (generations.length - 1) * step + labelWidth;
  return createShape("svg", { class: "tree", width, height, "aria-label": "Revision tree" }, axis, lines, nodes);
}
