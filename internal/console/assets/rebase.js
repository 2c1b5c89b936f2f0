// Merges every live leaf that has arrived into a draft: each changed member is in the result, or the operator was asked about it.

import { compactJSON, formatObject, parseMembers, validateBody } from "./json.js";

/** @import {Tree} from "./api.js" */
/** @import {Draft} from "./drafts.js" */
/** @typedef {string | undefined} Value JSON text, or undefined for an absent member */
/** @typedef {{revision: string, path: string[], typed: Value, arrived: Value}} Question the member at path differs between the text and a leaf */
/** @typedef {{fetchBody: (revision: string) => Promise<string>, chooseValue: (question: Question) => Promise<Value>}} RebaseCallbacks */

/**
 * Only the changes of one successor of the draft's leaf are taken without a question. The result extends that successor,
 * else the draft's leaf, else an arrived leaf, else the winner.
 * @param {Draft} draft
 * @param {Tree} tree
 * @param {RebaseCallbacks} callbacks an error of either is passed on
 * @returns {Promise<Draft | undefined>} undefined for an unedited body without a known successor, which would only overwrite newer edits
 */
export async function rebaseDraft(draft, tree, { fetchBody, chooseValue }) {
  const liveRevisions = tree.leaves.filter((leaf) => !leaf.deleted).map((leaf) => leaf.rev);
  if (liveRevisions.length === 0) return draft;
  const live = new Set(liveRevisions);
  const reviewed = new Set([draft.revision, ...draft.reviewed?.liveRevisions ?? []]);
  const parents = new Map(tree.revisions.map(({ rev, parent }) => [rev, parent]));
  // The nearest reviewed ancestor, or else the oldest one in the tree.
  const findOrigin = (/** @type {string} */ leaf) => {
    let origin = leaf;
    for (let parent = parents.get(origin); parent && !reviewed.has(origin); parent = parents.get(origin)) origin = parent;
    return origin;
  };
  const arrivals = liveRevisions.filter((leaf) => !reviewed.has(leaf));
  const successor = live.has(draft.revision) ? draft.revision : arrivals.find((leaf) => findOrigin(leaf) === draft.revision);
  if (!successor && !draft.isEdited) return undefined;

  const bodies = { ...draft.otherBodies, [draft.revision]: draft.baseBody };
  const superseded = [...reviewed].filter((revision) => !live.has(revision));
  // The bodies from which leaf may descend. The list is empty unless all of them are known.
  const listBases = (/** @type {string} */ leaf) => {
    const origin = findOrigin(leaf);
    const candidates = reviewed.has(origin) ? [origin] : origin.startsWith("1-") ? [] : superseded;
    return candidates.every((revision) => revision in bodies) ? candidates.map((revision) => bodies[revision]) : [];
  };
  let { body } = draft;
  for (const leaf of arrivals.toSorted((left, right) => Number(right === successor) - Number(left === successor))) {
    const values = { bases: listBases(leaf), typed: validateBody(body), arrived: bodies[leaf] = await fetchBody(leaf) };
    body = await mergeValues(values, leaf === successor, (question) => chooseValue({ ...question, revision: leaf })) ?? body;
  }
  const revision = successor ?? arrivals[0] ?? liveRevisions[0];
  const otherBodies = Object.fromEntries(Object.entries(bodies).filter(([leaf]) => live.has(leaf) && leaf !== revision));
  return { ...draft, revision, body, baseBody: bodies[revision] ?? await fetchBody(revision), otherBodies };
}

/**
 * Merges the changes from bases to arrived into typed, member by member. Without a base, every difference is a change.
 * @param {{bases: Value[], typed: Value, arrived: Value}} values
 * @param {boolean} isSuccessor takes the changes of members that typed has not changed; all others need chooseValue
 * @param {(question: Omit<Question, "revision">) => Promise<Value>} chooseValue
 * @param {string[]} [path] the member names that lead to values
 * @returns {Promise<Value>}
 */
async function mergeValues({ bases, typed, arrived }, isSuccessor, chooseValue, path = []) {
  const isAttachment = path.length === 2 && path[0] === "_attachments";
  const normalize = (/** @type {Value} */ value) => value && ((isAttachment && JSON.parse(value)?.digest) || compactJSON(value));
  const isUnchanged = (/** @type {Value} */ value) => bases.length > 0 && bases.every((base) => normalize(base) === normalize(value));
  if (isUnchanged(arrived) || normalize(arrived) === normalize(typed)) return typed;
  if (isSuccessor && isUnchanged(typed)) return arrived;
  const isAttachmentList = path.length === 1 && path[0] === "_attachments";
  const isObject = (/** @type {Value} */ value) => value?.trimStart().startsWith("{") ?? isAttachmentList;
  if (isAttachment || !isObject(typed) || !isObject(arrived)) return chooseValue({ path, typed, arrived });
  const [typedMembers, arrivedMembers, ...baseMembers] = [typed, arrived, ...bases].map((value) => parseMembers(value && isObject(value) ? value : "{}"));
  /** @type {Map<string, string>} */
  const merged = new Map();
  for (const name of new Set([...typedMembers.keys(), ...arrivedMembers.keys()])) {
    const values = { bases: baseMembers.map((members) => members.get(name)), typed: typedMembers.get(name), arrived: arrivedMembers.get(name) };
    const value = await mergeValues(values, isSuccessor, chooseValue, [...path, name]);
    if (value !== undefined) merged.set(name, value);
  }
  return isAttachmentList && merged.size === 0 ? undefined : formatObject(merged);
}
