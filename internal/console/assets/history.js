// The history of a document: each revision with its author, time and changes.

import { fetchHistory } from "./api.js";
import { createCard, createElement, createPager, createTable, isolateStrings } from "./dom.js";
import { abbreviateRevision } from "./format.js";
import { compactJSON } from "./json.js";
import { formatChangedLink } from "./route.js";

/** @import {Authorship} from "./api.js" */

const pageLength = 20;
const maxValueLength = 2000;

/**
 * @param {string | undefined} text a JSON value
 * @param {number} [maxLength]
 * @returns {HTMLElement}
 */
export function createValue(text, maxLength = maxValueLength) {
  if (text === undefined) return createElement("span", { class: "muted" }, "absent");
  const compact = compactJSON(text);
  return createElement("code", {}, isolateStrings(compact.slice(0, maxLength)), compact.length > maxLength && "…");
}

/**
 * @param {Authorship & {automatic?: boolean}} revision
 * @returns {HTMLElement}
 */
export function createAuthorship({ author, uploaded_by: uploader, time, automatic }) {
  const name = automatic ? "merged automatically" : author ?? (uploader ? `uploaded by ${uploader}` : "unknown author");
  return createElement("span", { class: "muted" }, createElement("bdi", {}, name),
    time && createElement("time", { datetime: time }, `, ${new Date(time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" })}`));
}

/**
 * @param {string} database
 * @param {string} id
 * @param {string | undefined} after the revision above the page
 * @returns {Promise<HTMLElement[]>} no card for a document without history
 */
export async function createHistoryCards(database, id, after) {
  const { rows, next } = await fetchHistory(database, id, { after, limit: pageLength });
  if (rows.length === 0 && !after) return [];
  const tableRows = rows.map((row) => [
    createElement("code", { title: row.rev }, abbreviateRevision(row.rev)), createAuthorship(row),
    createElement("div", {}, ...(row.changes ?? []).map(({ path, from, to }) =>
      createElement("div", {}, createElement("code", {}, `${path}: `), createValue(from), " → ", createValue(to)))),
  ]);
  return [createCard("History", null, createTable(["Revision", "Author", "Changes"], tableRows, "No older revision is recorded."),
    (after || next) && createPager("", { Newest: after && formatChangedLink({ history: undefined }), Older: next ? formatChangedLink({ history: next }) : undefined }))];
}
