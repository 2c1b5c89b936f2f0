// The text of a resolution that has not been sent. It lasts as long as the tab, through reloads and logins.

/** @import {Snapshot} from "./review.js" */

/**
 * @typedef {object} Draft
 * @property {string} revision the leaf that the resolution extends
 * @property {string} body
 * @property {boolean} isEdited whether body has been typed in
 * @property {boolean} keepsAllAttachments
 * @property {Snapshot} [reviewed] the state of the document that the operator has opened or accepted
 * @property {string} baseBody the body of revision
 * @property {Record<string, string>} [otherBodies] the other leaves that were shown, by revision, since the server keeps no superseded body
 */

// Behind a proxy, several nodes can share an origin.
const formatKey = (/** @type {string} */ database, /** @type {string} */ id) => JSON.stringify([location.pathname, database, id]);

/** @type {Map<string, Draft>} also holds a draft that exceeds the browser's quota */
const drafts = new Map();

/**
 * @param {string} database
 * @param {string} id
 * @returns {Draft | undefined}
 */
export function loadDraft(database, id) {
  const key = formatKey(database, id);
  return drafts.get(key) ?? JSON.parse(sessionStorage.getItem(key) ?? "null") ?? undefined;
}

/**
 * Throws if the draft will not survive a reload.
 * @param {string} database
 * @param {string} id
 * @param {Draft | undefined} draft undefined deletes it
 * @returns {void}
 */
export function saveDraft(database, id, draft) {
  const key = formatKey(database, id);
  drafts.delete(key);
  sessionStorage.removeItem(key);
  if (!draft) return;
  drafts.set(key, draft);
  try {
    sessionStorage.setItem(key, JSON.stringify(draft));
  } catch {
    // Over the quota. Without otherBodies, a rebase only asks more questions.
    sessionStorage.setItem(key, JSON.stringify({ ...draft, otherBodies: undefined }));
  }
}

/** @returns {void} */
export function deleteAllDrafts() {
  drafts.clear();
  sessionStorage.clear();
}
