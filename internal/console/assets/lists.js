// The document browser and the conflict inbox.

import { fetchConflicts, fetchDocumentRows } from "./api.js";
import { createCard, createElement, createPager, createSearch, createTable } from "./dom.js";
import { abbreviateRevision, formatCount } from "./format.js";
import { formatChangedLink, formatLink } from "./route.js";

/** @import {PageContext} from "./main.js" */

const pageLength = 50;

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
function createDocumentLink(id) {
  return createElement("a", { class: "mono", href: formatLink("document", { id }) }, id);
}

/**
 * @param {PageContext} context
 * @returns {Promise<Node[]>}
 */
export async function renderDocuments({ database, parameters }) {
  const { prefix = "", start = prefix } = parameters;
  const listing = await fetchDocumentRows(database, start, pageLength + 1);
  const rows = listing.rows.filter((row) => row.id.startsWith(prefix));
  return [createCard("Documents by id", createSearch("Id prefix", prefix, (value) => formatLink("documents", { prefix: value })),
    createTable(["Id", "Winning revision"], rows.slice(0, pageLength).map((row) =>
      [createDocumentLink(row.id), createElement("code", {}, row.value.rev)]), "No document matches."),
    createPager(`${formatCount(listing.total_rows)} in the database`, {
      First: parameters.start && formatChangedLink({ start: undefined }),
      Next: rows[pageLength] && formatChangedLink({ start: rows[pageLength].id }),
    }))];
}

/**
 * @param {PageContext} context
 * @returns {Promise<Node[]>}
 */
export async function renderConflicts({ overview, database, parameters }) {
  const { channel = "", after } = parameters;
  const { rows, next } = await fetchConflicts(database, { channel, after, limit: pageLength });
  const total = overview.databases.find((entry) => entry.name === database)?.conflict_count ?? 0;
  return [createCard("Documents with more than one live leaf, or edited and deleted", createSearch("Channel", channel, (value) => formatLink("conflicts", { channel: value })),
    createTable(["Id", "Winning revision", "Kind", "#Live leaves"], rows.map((row) =>
      [createDocumentLink(row.id), createElement("code", {}, abbreviateRevision(row.rev)),
        row.delete_conflict ? "edit against delete" : "edit against edit", formatCount(row.conflicts.length + 1)]), channel ? `No conflicts in the channel "${channel}".` : "No conflicts."),
    createPager(`${formatCount(total)} in the database`, {
      First: after && formatChangedLink({ after: undefined }),
      Next: next ? formatChangedLink({ after: next }) : undefined,
    }))];
}
