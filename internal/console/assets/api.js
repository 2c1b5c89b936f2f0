// Requests to the server, authenticated by the session cookie.

import { formatQuery } from "./route.js";

/**
 * @typedef {{start: string, count: number, p50_seconds: number, p99_seconds: number}} LatencyInterval
 * @typedef {{name: string, document_count: number, conflict_count: number, disk_bytes: number, compacting: boolean}} DatabaseSummary
 * @typedef {{type: string, source: string, target: string, changes_pending: number | null, error?: string}} Task
 * @typedef {{active_sessions: number, queue_depth: number, failed_sessions: number, latency: LatencyInterval[]}} SyncStatistics
 * @typedef {{name: string, role: string, time: string, problems: string[], disk_bytes: number,
 *   sync: SyncStatistics, databases: DatabaseSummary[], tasks: Task[]}} Overview
 * @typedef {{name: string, role: string, version: string, state: string, last_contact: string,
 *   lag_seconds: number, set_aside_count: number}} Device
 * @typedef {{time: string, counts: Record<string, number>, match_count: number, page_length: number, devices: Device[]}} DevicePage
 * @typedef {{rev: string, deleted: boolean}} Leaf
 * @typedef {{leaves: Leaf[], revisions: {rev: string, parent?: string}[], delete_conflict?: boolean}} Tree leaves are in winner order
 */

/** An error response of the server. */
export class RequestError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/**
 * @param {string[]} segments
 * @param {Parameters<typeof formatQuery>[0]} [query]
 * @returns {string} relative to /_utils/, so that a proxy may add a path prefix
 */
function formatURL(segments, query = {}) {
  // The browser would resolve these two segments, even if escaped, and request another resource.
  if (segments.includes(".") || segments.includes("..")) throw new Error('A browser cannot request an id or name that is "." or "..".');
  return `../${segments.map(encodeURIComponent).join("/")}?${formatQuery(query)}`;
}

/**
 * @param {string} url
 * @param {string} [method]
 * @param {string} [body] JSON
 * @returns {Promise<Response>}
 */
async function sendRequest(url, method = "GET", body) {
  const response = await fetch(url, { method, body, cache: "no-store", headers: { Accept: "application/json", "Content-Type": "application/json" } });
  if (response.ok) return response;
  const { error, reason } = await response.json().catch(() => ({ error: response.status, reason: response.statusText }));
  throw new RequestError(response.status, `${reason} (${error})`);
}

/**
 * @param {string} name
 * @param {string} password
 * @returns {Promise<void>}
 */
export async function logIn(name, password) {
  await sendRequest(formatURL(["_session"]), "POST", JSON.stringify({ name, password }));
}

/** @returns {Promise<void>} */
export async function logOut() {
  await sendRequest(formatURL(["_session"]), "DELETE");
}

/** @returns {Promise<Overview>} */
export async function fetchOverview() {
  return (await sendRequest("api/overview")).json();
}

/**
 * @param {{database: string, state?: string, search?: string, skip?: number}} query
 * @returns {Promise<DevicePage>}
 */
export async function fetchDevices(query) {
  return (await sendRequest(`api/devices?${formatQuery(query)}`)).json();
}

/**
 * @param {string} database
 * @param {string} startID
 * @param {number} limit
 * @returns {Promise<{total_rows: number, rows: {id: string, value: {rev: string}}[]}>}
 */
export async function fetchDocumentRows(database, startID, limit) {
  return (await sendRequest(formatURL([database, "_all_docs"], { startkey: JSON.stringify(startID), limit }))).json();
}

/**
 * @param {string} database
 * @param {{channel?: string, after?: string, limit: number}} query
 * @returns {Promise<{rows: {id: string, rev: string, conflicts: string[], delete_conflict?: boolean}[], next: string | null}>}
 */
export async function fetchConflicts(database, query) {
  return (await sendRequest(formatURL([database, "_conflicts"], query))).json();
}

/**
 * @param {string} database
 * @param {string} id
 * @returns {Promise<Tree>}
 */
export async function fetchTree(database, id) {
  return (await sendRequest(formatURL([database, "_tree", id]))).json();
}

/**
 * @param {string} database
 * @param {string} id
 * @param {string} revision
 * @returns {Promise<string>} the document as the server sent it
 */
export async function fetchRevisionText(database, id, revision) {
  return (await sendRequest(formatURL([database, id], { rev: revision }))).text();
}

/**
 * @param {string} database
 * @param {string} id
 * @param {string} revision
 * @param {string} name
 * @returns {string}
 */
export function formatAttachmentURL(database, id, revision, name) {
  return formatURL([database, id, name], { rev: revision });
}

/**
 * Extends keptRevision with body and deletes the other live leaves, atomically.
 * @param {string} database
 * @param {string} id
 * @param {string[]} liveRevisions
 * @param {string} keptRevision
 * @param {string} body a JSON object, sent as it is
 * @param {boolean} keepsAllAttachments false keeps only those that body lists
 * @returns {Promise<void>}
 */
export async function resolveConflict(database, id, liveRevisions, keptRevision, body, keepsAllAttachments) {
  const request = `{"leaves":${JSON.stringify(liveRevisions)},"keep":${JSON.stringify(keptRevision)},` +
    `"discard_attachments":${!keepsAllAttachments},"doc":${body}}`;
  try {
    await sendRequest(formatURL([database, "_resolve", id]), "POST", request);
  } catch (error) {
    if (!(error instanceof RequestError && error.status === 409)) throw error;
    throw new RequestError(409, "The document has changed since this page was loaded, so nothing was written. Copy your text, then reload.");
  }
}
