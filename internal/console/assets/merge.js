// The proposed merge of a conflict: who changed what, and a choice for each value that several sides changed.

import { fetchDiff, fetchVersion, formatAttachmentURL } from "./api.js";
import { createActionListener, createBadge, createCard, createElement, createErrorOutput, createTable, isolateStrings } from "./dom.js";
import { createAuthorship, createValue } from "./history.js";
import { findNextLink } from "./inbox.js";
import { findValue, replaceValue, splitPointer } from "./json.js";
import { pinSnapshot } from "./review.js";
import { resolveConflict } from "./submit.js";

/** @import {DiffRow, Side, Version} from "./api.js" */
/** @import {Snapshot} from "./review.js" */
/** @typedef {{version: Version, side: Side}} Option a side that has changed a value */
/** @typedef {{path: string, base?: string, options: Option[], proposal?: {value?: string}, isConflict: boolean}} Field */

const maxLeafCount = 9;
const attachmentPrefix = "/_attachments/";

/**
 * @param {Version} winner
 * @param {Version[]} losers in the order of rows
 * @param {DiffRow[]} rows the steps of the server's merge, each of which follows the earlier ones
 * @returns {Field[]} the changes of all leaves, by path
 */
function collectFields(winner, losers, rows) {
  /** @type {Map<string, Field>} */
  const fields = new Map();
  for (const [index, row] of rows.entries()) {
    for (const change of row.changes ?? []) {
      const field = fields.get(change.path) ?? { path: change.path, base: change.base, options: [], isConflict: false };
      fields.set(change.path, field);
      if (change.winner && !field.options.some(({ version }) => version === winner)) field.options.unshift({ version: winner, side: change.winner });
      if (!change.loser) continue;
      field.isConflict ||= change.conflict;
      // This loser has replaced a value that it shared with an earlier leaf.
      if (!field.isConflict && !change.winner && change.merged === change.loser.value) field.options = field.options.filter(({ side }) => side.value !== change.base);
      field.options.push({ version: losers[index], side: change.loser });
      // The description of an attachment in a diff is no stub.
      field.proposal = { value: change.path.startsWith(attachmentPrefix) ? findValue(losers[index].body, change.path) : change.merged };
    }
  }
  return [...fields.values()];
}

/**
 * @param {string} database
 * @param {string} id
 * @param {string} path
 * @param {Option} option
 * @returns {HTMLElement} the value, or the preview of a photo, with its author
 */
function createOption(database, id, path, { version, side }) {
  const name = splitPointer(path)[1];
  const isPhoto = path.startsWith(attachmentPrefix) && side.value !== undefined && JSON.parse(side.value).content_type.startsWith("image/");
  const value = isPhoto ? createElement("img", { src: formatAttachmentURL(database, id, version.revision, name), alt: name }) : createValue(side.value, Infinity);
  return createElement("span", { class: "option previews" }, value, createAuthorship(side));
}

/**
 * Returns no card if the common ancestor of a leaf is unknown, or if the leaves are no longer those of current.
 * @param {string} database
 * @param {string} id
 * @param {Snapshot} current
 * @param {Version} winner
 * @returns {Promise<HTMLElement[]>}
 */
export async function createMergeCards(database, id, current, winner) {
  if (current.liveRevisions.length < 2 || current.liveRevisions.length > maxLeafCount) return [];
  const { winner: winnerRevision, rows } = await fetchDiff(database, id);
  if (String([winnerRevision, ...rows.map(({ rev }) => rev)]) !== String(current.liveRevisions) || rows.some((row) => !row.changes)) return [];
  const fields = collectFields(winner, await Promise.all(rows.map(({ rev }) => fetchVersion(database, id, rev))), rows);
  // One leaf may have replaced an object of which another has changed a member.
  const paths = new Set(fields.map(({ path }) => path));
  const hasOverlap = fields.some(({ path }) => [...path.matchAll(/\//g)].some(({ index }) => paths.has(path.slice(0, index))));
  const isResolvable = !hasOverlap && !current.hasDeleteConflict;

  /** @type {Map<Field, Option>} */
  const choices = new Map();
  const buildBody = () => fields.reduce((body, field) => {
    const choice = choices.get(field);
    if (choice) return replaceValue(body, field.path, findValue(choice.version.body, field.path));
    return field.isConflict || !field.proposal ? body : replaceValue(body, field.path, field.proposal.value);
  }, winner.body);
  const preview = createElement("pre");
  const showPreview = () => preview.replaceChildren(isolateStrings(buildBody()) || "");
  const tableRows = fields.map((field) => {
    const options = field.options.map((option) => {
      const content = createOption(database, id, field.path, option);
      const change = () => {
        choices.set(field, option);
        showPreview();
      };
      return field.isConflict && isResolvable ? createElement("label", { class: "choice" }, createElement("input", { type: "radio", name: field.path, required: true, change }), content) : content;
    });
    const isDecidedByRule = !field.isConflict && new Set(field.options.map(({ side }) => side.value)).size > 1;
    const result = field.isConflict ? createBadge("choose one", "warning") : createBadge(isDecidedByRule ? "merged by a rule" : "merged", "good");
    return [createElement("code", {}, field.path), createValue(field.base), createElement("div", { class: "options" }, ...options), result];
  });
  const table = createTable(["Member", "Was", "Changed to", "Result"], tableRows, "The leaves have the same content.");
  if (!isResolvable) return [createCard("Who changed what", null, table)];

  const reviewed = pinSnapshot(database, id, current);
  const errorOutput = createErrorOutput();
  const hasAttachmentConflict = fields.some((field) => field.isConflict && field.path.startsWith(attachmentPrefix));
  const keepsAll = createElement("input", { type: "checkbox", checked: hasAttachmentConflict });
  const submit = createActionListener(errorOutput, () => resolveConflict(database, id, current,
    { reviewed, revision: winner.revision, body: buildBody(), keepsAllAttachments: keepsAll.checked }, () => findNextLink(database, id)));
  showPreview();
  return [createCard("Proposed merge", null, createElement("form", { submit }, table,
    createElement("details", {}, createElement("summary", {}, "The merged body"), preview),
    createElement("div", { class: "resolution" }, hasAttachmentConflict && createElement("label", {}, keepsAll, " Keep the other attachments too, under new names"), errorOutput,
      createElement("footer", {}, createElement("span", { class: "muted" }, "Writes the merge on the winner, and deletes the other live leaves."),
        createElement("button", { class: "primary" }, "Merge")))))];
}
