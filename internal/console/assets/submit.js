// Sends a resolution, and finds out whether it was written.

import { fetchRevisionText, fetchTree, postResolution, RequestError } from "./api.js";
import { askQuestion } from "./dom.js";
import { loadDraft, saveDraft } from "./drafts.js";
import { formatChannels } from "./format.js";
import { compactJSON, hasSameMembers, listAttachments, replaceMember } from "./json.js";
import { isSameSnapshot, takeSnapshot, unpinSnapshot } from "./review.js";
import { formatLink, isDocumentOpen, openLink, readRoute } from "./route.js";

/** @import {Draft} from "./drafts.js" */
/** @import {Snapshot} from "./review.js" */
/** @typedef {Pick<Draft, "revision" | "body" | "keepsAllAttachments" | "reviewed">} Resolution */

/**
 * Sends a resolution and reloads the page, if the document is still open. After a lost reply, it looks up whether the resolution was written.
 * @param {string} database
 * @param {string} id
 * @param {Snapshot} current what the page shows
 * @param {Resolution} resolution
 * @param {() => Promise<string | undefined>} [findNextLink] returns the page to open instead
 * @returns {Promise<boolean>} whether a page is being loaded
 */
export async function resolveConflict(database, id, current, resolution, findNextLink) {
  if (!isSameSnapshot(resolution.reviewed, current)) {
    throw new Error("The document has changed, so nothing was written. Review and accept the changes at the top of the page; your text is kept.");
  }
  const body = await confirmChannels(resolution.body, current.channels);
  if (body === undefined) return false;
  const draftBody = loadDraft(database, id)?.body;
  const leaves = current.hasDeleteConflict ? [...current.liveRevisions, ...current.tombstones] : current.liveRevisions;
  try {
    await postResolution(database, id, leaves, resolution.revision, compactJSON(body), resolution.keepsAllAttachments);
  } catch (error) {
    // A browser repeats a request whose connection broke, so a 409 may answer the repetition.
    if (error instanceof RequestError && error.status < 500 && error.status !== 409) throw error;
    const outcome = await findOutcome(database, id, current, { ...resolution, body }).catch(() => "unknown");
    const isConflict = error instanceof RequestError && error.status === 409;
    if (outcome === "absent" && isConflict) {
      throw new Error("The document has changed since this page was loaded, so nothing was written. Reload to compare; your text is kept.");
    } else if (outcome !== "written") {
      const cause = isConflict ? "The document has changed" : error instanceof Error ? error.message : String(error);
      throw new Error(`${cause}. The resolution may or may not have been written. Reload to see; your text is kept.`);
    }
  }
  // Text that was typed during the request is no part of the resolution.
  const hasNewText = loadDraft(database, id)?.body !== draftBody;
  if (!hasNewText) saveDraft(database, id, undefined);
  const nextLink = hasNewText ? undefined : await findNextLink?.().catch(() => undefined);
  if (!isDocumentOpen(database, id)) return false;
  unpinSnapshot();
  const { inbox, channel } = readRoute().parameters;
  openLink(nextLink ?? formatLink("document", { id, inbox, channel }));
  return true;
}

/**
 * A resolution assigns the document to the channels of its body, so the operator must choose any other than the current ones.
 * @param {string} body
 * @param {string[]} currentChannels
 * @returns {Promise<string | undefined>} the body to write, or undefined if the operator cancels
 */
async function confirmChannels(body, currentChannels) {
  const { channels, _deleted: isDeleted } = JSON.parse(body);
  const keepChannels = () => replaceMember(body, "channels", currentChannels);
  if (channels === undefined) return isDeleted || currentChannels.length === 0 ? body : keepChannels();
  if (channels !== null && !Array.isArray(channels)) return body; // The server reports the type.
  const proposed = new Set(channels);
  if (proposed.size === currentChannels.length && currentChannels.every((channel) => proposed.has(channel))) return body;
  const [from, to] = [formatChannels(currentChannels), formatChannels([...proposed])];
  const answer = await askQuestion(`This document is held by ${from}, but the body assigns it to ${to}.`, [`Move to ${to}`, `Leave with ${from}`]);
  return answer === undefined ? undefined : answer === 0 ? body : keepChannels();
}

/**
 * @param {string} database
 * @param {string} id
 * @param {Snapshot} replaced
 * @param {Resolution} resolution
 * @returns {Promise<"written" | "absent" | "unknown">} whether the tree has all that the atomic write would leave
 */
async function findOutcome(database, id, replaced, resolution) {
  const tree = await fetchTree(database, id);
  const current = takeSnapshot(tree);
  const [live, tombstones] = [new Set(current.liveRevisions), new Set(current.tombstones)];
  const isLeaf = (/** @type {string} */ revision) => live.has(revision) || tombstones.has(revision);
  const children = Map.groupBy(tree.revisions, ({ parent }) => parent);
  const listChildren = (/** @type {string} */ revision) => (children.get(revision) ?? []).map(({ rev }) => rev);
  // A leaf with no children, or only with leaves as children, has its whole history since the snapshot in view.
  const hasOnlyLeafChildren = (/** @type {string} */ revision) => isLeaf(revision) || (children.has(revision) && listChildren(revision).every(isLeaf));
  const undeleted = replaced.liveRevisions.filter((revision) => revision !== resolution.revision && !listChildren(revision).some((child) => tombstones.has(child)));
  if (undeleted.some(hasOnlyLeafChildren)) return "absent";
  if (replaced.hasDeleteConflict && current.hasDeleteConflict && String(replaced.tombstones) === String(current.tombstones)) return "absent";
  for (const child of listChildren(resolution.revision).filter(isLeaf)) {
    if (isResultOf(await fetchRevisionText(database, id, child), resolution)) return undeleted.length || current.hasDeleteConflict ? "unknown" : "written";
  }
  return hasOnlyLeafChildren(resolution.revision) ? "absent" : "unknown";
}

/**
 * @param {string} text a stored revision
 * @param {Resolution} resolution
 * @returns {boolean}
 */
function isResultOf(text, { body, keepsAllAttachments }) {
  const [stored, sent] = [new Map(listAttachments(text)), listAttachments(body)];
  return hasSameMembers(text, body) && (keepsAllAttachments || stored.size === sent.length) &&
    sent.every(([name, { digest }]) => stored.has(name) && (!digest || stored.get(name)?.digest === digest));
}
