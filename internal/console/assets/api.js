// Requests to the server, authenticated by the session cookie.

import { extractBody, parseElements, parseMembers } from "./json.js";
import { formatQuery } from "./route.js";

/**
 * @typedef {{start: string, count: number, p50_seconds: number, p99_seconds: number}} LatencyInterval
 * @typedef {{name: string, document_count: number, conflict_count: number, pending_record_count: number,
 *   disk_bytes: number, compacting: boolean}} DatabaseSummary
 * @typedef {{type: string, source: string, target: string, changes_pending: number | null, error?: string}} Task
 * @typedef {{active_sessions: number, queue_depth: number, failed_sessions: number, latency: LatencyInterval[]}} SyncStatistics
 * @typedef {{name: string, role: string, time: string, problems: string[], disk_bytes: number,
 *   sync: SyncStatistics, databases: DatabaseSummary[], tasks: Task[]}} Overview
 * @typedef {{name: string, role: string, version: string, state: string, last_contact?: string, server?: string,
 *   groups?: string[], lag_seconds: number, set_aside_count: number, pending_edits: number, refused_count: number}} Device
 * @typedef {{time: string, counts: Record<string, number>, match_count: number, pending_count: number, page_length: number, devices: Device[]}} DevicePage
 * @typedef {{rev: string, deleted: boolean}} Leaf
 * @typedef {{leaves: Leaf[], revisions: {rev: string, parent?: string}[], delete_conflict?: boolean, channel_conflict?: boolean, channels: string[]}} Tree leaves are in winner order
 * @typedef {{revision: string, body: string}} Version
 * @typedef {{author: string | null, uploaded_by: string | null, time: string | null}} Authorship
 * @typedef {Authorship & {value?: string}} Side here and below, a value is JSON text
 * @typedef {{rev: string, changes?: {path: string, base?: string, merged?: string, winner?: Side, loser?: Side, conflict: boolean}[]}} DiffRow
 * @typedef {Authorship & {rev: string, automatic: boolean, changes?: {path: string, from?: string, to?: string}[]}} HistoryRow
 * @typedef {{id: string, document: string, senders: string[], received_at: string, reason: string}} PendingRecord
 * @typedef {PendingRecord & {current_channels?: string[], claimed_channels: string[],
 *   leaves: {_attachments?: Record<string, {content_sha256: string, length: number}>}[]}} RecordDetails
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
 * @param {string} segment
 * @returns {boolean} whether a browser resolves segment, even if escaped, and requests another resource
 */
const isDotSegment = (segment) => segment === "." || segment === "..";

/**
 * @param {string[]} segments
 * @param {Parameters<typeof formatQuery>[0]} [query]
 * @returns {string} relative to /_utils/, so that a proxy may add a path prefix
 */
function formatURL(segments, query = {}) {
  if (segments.some(isDotSegment)) throw new Error('A browser cannot request an id or name that is "." or "..".');
  return `../${segments.map(encodeURIComponent).join("/")}?${formatQuery(query)}`;
}

/**
 * @param {string} url
 * @param {{method?: string, body?: string, timeoutSeconds?: number}} [options] body is JSON
 * @returns {Promise<string>} the body of the response
 */
async function fetchText(url, { method, body, timeoutSeconds = 60 } = {}) {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), timeoutSeconds * 1000);
  // The last header selects a session cookie for this node alone: a browser shares cookies among the ports of a host.
  const headers = { Accept: "application/json", "Content-Type": "application/json", "Coppice-Console": "1" };
  let response, text;
  try {
    response = await fetch(url, { method, body, headers, cache: "no-store", signal: controller.signal });
    text = await response.text();
  } catch (cause) {
    throw new Error(controller.signal.aborted ? `The server did not answer within ${timeoutSeconds} s` : "The server cannot be reached", { cause });
  } finally {
    clearTimeout(timer);
  }
  if (response.ok) return text;
  const isJSON = response.headers.get("Content-Type")?.startsWith("application/json");
  const { error, reason } = isJSON ? JSON.parse(text) : { error: response.status, reason: response.statusText };
  throw new RequestError(response.status, `${reason} (${error})`);
}

/**
 * @param {string} name
 * @param {string} password
 * @returns {Promise<void>}
 */
export async function logIn(name, password) {
  await fetchText(formatURL(["_session"]), { method: "POST", body: JSON.stringify({ name, password }) });
}

/** @returns {Promise<void>} */
export async function logOut() {
  await fetchText(formatURL(["_session"]), { method: "DELETE" });
}

/** @returns {Promise<Overview>} */
export async function fetchOverview() {
  return JSON.parse(await fetchText("api/overview", { timeoutSeconds: 10 }));
}

/**
 * @param {{database: string, state?: string, search?: string, skip?: number}} query
 * @returns {Promise<DevicePage>}
 */
export async function fetchDevices(query) {
  return JSON.parse(await fetchText(`api/devices?${formatQuery(query)}`));
}

/**
 * @param {string} database
 * @param {string} startID
 * @param {number} limit
 * @returns {Promise<{total_rows: number, rows: {id: string, value: {rev: string}}[]}>}
 */
export async function fetchDocumentRows(database, startID, limit) {
  return JSON.parse(await fetchText(formatURL([database, "_all_docs"], { startkey: JSON.stringify(startID), limit })));
}

/**
 * @param {string} database
 * @param {{channel?: string, after?: string, limit: number}} query
 * @returns {Promise<{rows: {id: string, rev: string, conflicts: string[], delete_conflict?: boolean, channel_conflict?: boolean}[], next: string | null}>}
 */
export async function fetchConflicts(database, query) {
  return JSON.parse(await fetchText(formatURL([database, "_conflicts"], query)));
}

/**
 * @param {string} database
 * @param {string} id
 * @returns {Promise<Tree>}
 */
export async function fetchTree(database, id) {
  return JSON.parse(await fetchText(formatURL([database, "_tree", id])));
}

const valueMembers = new Set(["base", "merged", "value", "from", "to"]);

/**
 * @param {string} text a response of _diff or _history
 * @returns {any} its content, with the values of documents left as text
 */
function parseChanges(text) {
  if (text.startsWith("[")) return parseElements(text).map(parseChanges);
  if (!text.startsWith("{")) return JSON.parse(text);
  return Object.fromEntries([...parseMembers(text)].map(([name, value]) => [name, valueMembers.has(name) ? value : parseChanges(value)]));
}

/**
 * @param {string} database
 * @param {string} id
 * @returns {Promise<{winner: string, rows: DiffRow[]}>}
 */
export async function fetchDiff(database, id) {
  return parseChanges(await fetchText(formatURL([database, "_diff", id], { merged: true })));
}

/**
 * @param {string} database
 * @param {string} id
 * @param {{after?: string, limit: number}} query
 * @returns {Promise<{rows: HistoryRow[], next: string | null}>}
 */
export async function fetchHistory(database, id, query) {
  return parseChanges(await fetchText(formatURL([database, "_history", id], query)));
}

/**
 * @param {string} database
 * @param {string} id
 * @param {string} revision
 * @returns {Promise<string>} the document as the server sent it
 */
export async function fetchRevisionText(database, id, revision) {
  return fetchText(formatURL([database, id], { rev: revision }));
}

/**
 * @param {string} database
 * @param {string} id
 * @param {string} revision
 * @returns {Promise<Version>}
 */
export async function fetchVersion(database, id, revision) {
  return { revision, body: extractBody(await fetchRevisionText(database, id, revision)) };
}

/**
 * @param {string} database
 * @param {string} id
 * @param {string} revision
 * @param {string} name
 * @returns {string | undefined} undefined if a browser cannot request name
 */
export function formatAttachmentURL(database, id, revision, name) {
  return isDotSegment(name) ? undefined : formatURL([database, id, name], { rev: revision });
}

/**
 * Extends keptRevision with body and deletes the other live leaves, atomically.
 * @param {string} database
 * @param {string} id
 * @param {string[]} leaves every live leaf, and the tombstones of a delete conflict
 * @param {string} keptRevision
 * @param {string} body a JSON object, sent as it is
 * @param {boolean} keepsAllAttachments false keeps only those that body lists
 * @returns {Promise<void>}
 */
export async function postResolution(database, id, leaves, keptRevision, body, keepsAllAttachments) {
  const request = `{"leaves":${JSON.stringify(leaves)},"keep":${JSON.stringify(keptRevision)},` +
    `"discard_attachments":${!keepsAllAttachments},"doc":${body}}`;
  await fetchText(formatURL([database, "_resolve", id]), { method: "POST", body: request });
}

/**
 * @param {string} database
 * @param {{sender?: string, after?: string, limit: number}} query
 * @returns {Promise<{total_rows: number, rows: PendingRecord[], next: string | null}>}
 */
export async function fetchRecords(database, query) {
  return JSON.parse(await fetchText(formatURL([database, "_quarantine"], query)));
}

/**
 * @param {string} database
 * @param {string} id
 * @returns {Promise<string>} the RecordDetails as the server sent them
 */
export async function fetchRecordText(database, id) {
  return fetchText(formatURL([database, "_quarantine", id]));
}

/**
 * @param {string} database
 * @param {string} id
 * @param {string} sha256
 * @returns {string}
 */
export function formatRecordAttachmentURL(database, id, sha256) {
  return formatURL([database, "_quarantine", id, sha256]);
}

/**
 * @param {string} database
 * @param {string} id
 * @param {boolean} acceptsMove
 * @returns {Promise<void>}
 */
export async function releaseRecord(database, id, acceptsMove) {
  await fetchText(formatURL([database, "_quarantine", id, "_release"], { accept_move: acceptsMove }), { method: "POST" });
}

/**
 * @param {string} database
 * @param {string} id
 * @returns {Promise<void>}
 */
export async function discardRecord(database, id) {
  await fetchText(formatURL([database, "_quarantine", id]), { method: "DELETE" });
}
