// One document: its revision tree, a leaf's body and, if it is in conflict, the comparison and resolution.

import { fetchTree, fetchVersion, formatAttachmentURL } from "./api.js";
import { createActionListener, createBadge, createCard, createElement, createErrorOutput, createPager, createTable, isolateStrings } from "./dom.js";
import { formatBytes, formatChannels, formatCount } from "./format.js";
import { createHistoryCards } from "./history.js";
import { createInboxBar } from "./inbox.js";
import { listAttachments } from "./json.js";
import { createMergeCards } from "./merge.js";
import { createComparisonCard, createResolutionEditor } from "./resolution.js";
import { pinSnapshot, takeSnapshot } from "./review.js";
import { formatChangedLink, parseSkip } from "./route.js";
import { resolveConflict } from "./submit.js";
import { createTree } from "./tree.js";

/** @import {Tree, Version} from "./api.js" */
/** @import {PageContext} from "./main.js" */
/** @import {Snapshot} from "./review.js" */

const leavesPerPage = 8;

/**
 * @param {PageContext} context
 * @returns {Promise<Node[]>}
 */
export async function renderDocument({ database, parameters }) {
  const { id = "" } = parameters;
  const tree = await fetchTree(database, id);
  const [winner, ...others] = tree.leaves;
  const skip = Math.min(parseSkip(parameters), Math.max(0, others.length - 1));
  const current = takeSnapshot(tree);
  const selected = tree.leaves.find((leaf) => leaf.rev === parameters.revision) ?? (others[skip]?.deleted === false ? others[skip] : winner);
  const version = await fetchVersion(database, id, selected.rev);
  const winnerVersion = selected === winner ? version : await fetchVersion(database, id, winner.rev);
  const comparable = selected !== winner && !selected.deleted;
  const [mergeCards, historyCards] = await Promise.all([createMergeCards(database, id, current, winnerVersion), createHistoryCards(database, id, parameters.history)]);
  const editor = createResolutionEditor(database, id, tree, [winnerVersion, version]);
  return [
    ...createInboxBar(database, id),
    editor.changes,
    ...mergeCards,
    createTreeCard(tree, current.liveRevisions.length, skip, selected.rev),
    ...(current.hasDeleteConflict || current.hasChannelConflict ? [createWinnerConflictCard(database, id, current, winnerVersion)] : []),
    comparable ? createComparisonCard(database, id, winnerVersion, version, editor.chooseVersion) : createBodyCard(database, id, version),
    editor.card,
    ...historyCards,
  ];
}

/**
 * @param {Tree} tree
 * @param {number} liveCount
 * @param {number} skip the number of losing leaves on earlier pages
 * @param {string} selectedRevision
 * @returns {HTMLElement}
 */
function createTreeCard(tree, liveCount, skip, selectedRevision) {
  const [winner, ...others] = tree.leaves;
  const shown = others.slice(skip, skip + leavesPerPage);
  const parents = new Map(tree.revisions.map(({ rev, parent }) => [rev, parent]));
  const conflicts = [liveCount > 1 && `${formatCount(liveCount)} live leaves`, tree.delete_conflict && "edit against delete",
    tree.channel_conflict && "edit against channels"].filter(Boolean).join(", ");
  const badge = conflicts ? createBadge(conflicts, "warning") : createBadge(liveCount ? "no conflict" : "deleted", liveCount ? "good" : "neutral");
  const formatPageLink = (/** @type {number} */ start) => formatChangedLink({ skip: start, revision: undefined });
  const lastSkip = Math.floor((others.length - 1) / leavesPerPage) * leavesPerPage;
  const holders = createElement("span", { class: "muted holders" }, `Held by ${formatChannels(tree.channels)}`);
  return createCard("Revision tree", createElement("div", {}, holders, badge),
    createElement("div", { class: "scroll" }, createTree([winner, ...shown], parents, selectedRevision)),
    others.length > leavesPerPage && createPager(`The winner and ${formatCount(skip + 1)}–${formatCount(skip + shown.length)} of ${formatCount(others.length)} other leaves`, {
      Previous: skip > 0 ? formatPageLink(Math.max(0, skip - leavesPerPage)) : undefined,
      Next: skip < lastSkip ? formatPageLink(skip + leavesPerPage) : undefined,
      Last: skip < lastSkip ? formatPageLink(lastSkip) : undefined,
    }));
}

/**
 * @param {string} database
 * @param {string} id
 * @param {Snapshot} current
 * @param {Version} winner
 * @returns {HTMLElement}
 */
function createWinnerConflictCard(database, id, current, winner) {
  const reviewed = pinSnapshot(database, id, current);
  const liveCount = current.liveRevisions.length;
  const errorOutput = createErrorOutput();
  /** @type {(label: string, body: string) => HTMLElement} */
  const createButton = (label, body) => createElement("button", {
    click: createActionListener(errorOutput, () =>
      resolveConflict(database, id, current, { reviewed, revision: winner.revision, body, keepsAllAttachments: true })),
  }, label);
  const [title, explanation, deleteLabel] = current.hasDeleteConflict
    ? ["Edited and deleted", "One node deleted this document while another edited it, so it is live again.", "Delete again"]
    : ["Edited in other channels", `No live leaf names the current channels, ${formatChannels(current.channels)}.`, "Delete"];
  return createCard(title, null,
    createElement("div", { class: "resolution" }, errorOutput, createElement("footer", {},
      createElement("span", { class: "muted" }, explanation,
        liveCount > 1 && ` Delete all ${formatCount(liveCount)} live leaves, or keep an edit with a version below.`),
      createButton(deleteLabel, '{"_deleted":true}'), liveCount === 1 && createButton("Keep the edit", winner.body))));
}

/**
 * @param {string} database
 * @param {string} id
 * @param {Version} version
 * @returns {HTMLElement}
 */
function createBodyCard(database, id, { revision, body }) {
  const rows = listAttachments(body).map(([name, attachment]) => [
    createElement("a", { href: formatAttachmentURL(database, id, revision, name), download: name }, name), attachment.content_type, formatBytes(attachment.length),
  ]);
  return createCard("Body", createElement("code", {}, revision),
    rows.length > 0 && createTable(["Attachment", "Type", "#Size"], rows, ""), createElement("pre", {}, isolateStrings(body)));
}
