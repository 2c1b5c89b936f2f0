// What the operator has been shown of a document. A resolution replaces nothing else.

import { createActionListener, createCard, createElement, createErrorOutput } from "./dom.js";
import { abbreviateRevision, formatChannels, formatCount } from "./format.js";
import { formatChangedLink } from "./route.js";

/** @import {Tree} from "./api.js" */
/** @typedef {{liveRevisions: string[], tombstones: string[], hasDeleteConflict: boolean, hasChannelConflict: boolean, channels: string[]}} Snapshot revisions are in winner order */

const maxListedLeafCount = 20;

/** @type {{key: string, snapshot: Snapshot} | undefined} */
let openDocument;

/**
 * @param {Tree} tree
 * @returns {Snapshot}
 */
export function takeSnapshot(tree) {
  const listRevisions = (/** @type {boolean} */ deleted) => tree.leaves.filter((leaf) => leaf.deleted === deleted).map((leaf) => leaf.rev);
  return { liveRevisions: listRevisions(false), tombstones: listRevisions(true), channels: tree.channels,
    hasDeleteConflict: tree.delete_conflict ?? false, hasChannelConflict: tree.channel_conflict ?? false };
}

/**
 * @param {Snapshot | undefined} left
 * @param {Snapshot | undefined} right
 * @returns {boolean}
 */
export function isSameSnapshot(left, right) {
  return JSON.stringify(left) === JSON.stringify(right);
}

/**
 * Returns the snapshot with which the document was opened. Selecting another leaf loads the tree again, but does not replace it.
 * @param {string} database
 * @param {string} id
 * @param {Snapshot} current becomes the snapshot of a document that is not open
 * @returns {Snapshot}
 */
export function pinSnapshot(database, id, current) {
  const key = JSON.stringify([database, id]);
  if (openDocument?.key !== key) openDocument = { key, snapshot: current };
  return openDocument.snapshot;
}

/** @returns {void} */
export function unpinSnapshot() {
  openDocument = undefined;
}

/**
 * @param {Snapshot | undefined} reviewed
 * @param {Snapshot} current
 * @param {() => Promise<void>} acceptChanges
 * @returns {HTMLElement} the differences between both
 */
export function createChangesCard(reviewed, current, acceptChanges) {
  const known = new Set([reviewed?.liveRevisions ?? [], reviewed?.tombstones ?? []].flat());
  const tombstones = new Set(current.tombstones);
  const added = [...current.liveRevisions, ...current.tombstones].filter((revision) => !known.has(revision));
  const items = [
    ...added.slice(0, maxListedLeafCount).map((revision) => createElement("li", {}, tombstones.has(revision) ? "New deletion " : "New edit ",
      createElement("a", { class: "mono", href: formatChangedLink({ revision }) }, abbreviateRevision(revision)))),
    added.length > maxListedLeafCount && createElement("li", {}, `${formatCount(added.length - maxListedLeafCount)} more new leaves`),
    String(reviewed?.channels) !== String(current.channels) && createElement("li", {}, `It is now held by ${formatChannels(current.channels)}`),
  ];
  const errorOutput = createErrorOutput();
  return createCard("Changes", null, createElement("div", { class: "resolution" },
    createElement("p", { class: "alert warning" }, "The document has changed since you opened it or started your text."),
    createElement("ul", {}, ...items), errorOutput,
    createElement("footer", {}, createElement("span", { class: "muted" }, "No resolution is written until you have reviewed and accepted the changes."),
      createElement("button", { click: createActionListener(errorOutput, acceptChanges) }, "Accept changes"))));
}
