// Moves a draft whose leaf is gone to a live leaf, and keeps both the operator's text and the edits that have arrived.

import { askQuestion } from "./dom.js";
import { compactJSON, formatObject, parseMembers } from "./json.js";

/** @import {Tree} from "./api.js" */
/** @import {Draft} from "./drafts.js" */
/** @typedef {string | undefined} Value JSON text, or undefined for an absent member */

const maxShownValueLength = 300;

/**
 * @param {Tree} tree
 * @param {string[]} liveRevisions not empty
 * @param {Draft} draft
 * @returns {{revision: string, isDescendant: boolean, isNew: boolean}} a descendant of the draft's leaf, else a leaf
 * that the operator has not reviewed, which may be a descendant across pruned history, else the winner
 */
export function findRebaseTarget(tree, liveRevisions, draft) {
  const parents = new Map(tree.revisions.map(({ rev, parent }) => [rev, parent]));
  const descendant = liveRevisions.find((leaf) => {
    let ancestor = parents.get(leaf);
    while (ancestor && ancestor !== draft.revision) ancestor = parents.get(ancestor);
    return ancestor;
  });
  const reviewed = new Set(draft.reviewed?.liveRevisions);
  const added = descendant ?? liveRevisions.find((leaf) => !reviewed.has(leaf));
  return { revision: added ?? liveRevisions[0], isDescendant: descendant !== undefined, isNew: added !== undefined };
}

/**
 * Merges the changes from base to arrived into typed, member by member. It asks about a member that both have changed
 * and, unless arrived descends from base, about every change. Throws if the operator cancels a question.
 * @param {{base: Value, typed: Value, arrived: Value}} values
 * @param {boolean} isDescendant
 * @param {string[]} [path] the member names that lead to values
 * @returns {Promise<Value>}
 */
export async function mergeValues({ base, typed, arrived }, isDescendant, path = []) {
  const isAttachment = path.length === 2 && path[0] === "_attachments";
  const normalize = (/** @type {Value} */ value) => value && ((isAttachment && JSON.parse(value)?.digest) || compactJSON(value));
  if (normalize(arrived) === normalize(base) || normalize(arrived) === normalize(typed)) return typed;
  if (isDescendant && normalize(typed) === normalize(base)) return arrived;
  const isAttachmentList = path.length === 1 && path[0] === "_attachments";
  const isObject = (/** @type {Value} */ value) => value?.trimStart().startsWith("{") ?? isAttachmentList;
  if (isAttachment || !isObject(typed) || !isObject(arrived)) return askForValue(path, typed, arrived);
  const [baseMembers, typedMembers, arrivedMembers] = [base, typed, arrived].map((value) => parseMembers(value && isObject(value) ? value : "{}"));
  /** @type {Map<string, string>} */
  const merged = new Map();
  for (const name of new Set([...typedMembers.keys(), ...arrivedMembers.keys()])) {
    const values = { base: baseMembers.get(name), typed: typedMembers.get(name), arrived: arrivedMembers.get(name) };
    const value = await mergeValues(values, isDescendant, [...path, name]);
    if (value !== undefined) merged.set(name, value);
  }
  return isAttachmentList && merged.size === 0 ? undefined : formatObject(merged);
}

/**
 * @param {string[]} path
 * @param {Value} typed
 * @param {Value} arrived
 * @returns {Promise<Value>}
 */
async function askForValue(path, typed, arrived) {
  const formatValue = (/** @type {Value} */ value) => {
    const text = value === undefined ? "absent" : compactJSON(value);
    return text.length > maxShownValueLength ? `${text.slice(0, maxShownValueLength)}…` : text;
  };
  const answer = await askQuestion(`The member ${path.join(".")} is ${formatValue(typed)} in your text, and ${formatValue(arrived)} in the new edit.`,
    ["Keep my value", "Take the new value"]);
  if (answer === undefined) throw new Error("The changes were not accepted; your text is kept.");
  return answer === 0 ? typed : arrived;
}
