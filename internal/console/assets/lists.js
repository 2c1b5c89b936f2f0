// The document browser and the conflict inbox.

import { fetchConflicts, fetchDocumentRows, RequestError } from "./api.js";
import { createCard, createElement, createPager, createSearch, createTable } from "./dom.js";
import { abbreviateRevision, formatCount } from "./format.js";
import { saveFilter } from "./inbox.js";
import { formatChangedLink, formatLink, removeParameter } from "./route.js";

/** @import {PageContext} from "./main.js" */

const pageLength = 50;

/**
 * @param {string} id
 * @param {Record<string, string>} [parameters]
 * @returns {HTMLElement}
 */
export function createDocumentLink(id, parameters) {
  return createElement("a", { class: "mono", href: formatLink("document", { id, ...parameters }) }, id);
}

/**
 * @param {PageContext} context
 * @returns {Promise<Node[]>}
 */
export async function renderDocuments({ overview, database, parameters }) {
  const { prefix = "", start = prefix } = parameters;
  const listing = await fetchDocumentRows(database, start, pageLength + 1);
  const rows = listing.rows.filter((row) => row.id.startsWith(prefix));
  if (rows.length === 0 && parameters.start) return renderDocuments({ overview, database, parameters: removeParameter(parameters, "start") });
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
  const title = "Documents with more than one live leaf, or edited and deleted";
  const search = createSearch("Channel", channel, (value) => formatLink("conflicts", { channel: value.trim() }));
  let page;
  try {
    page = await fetchConflicts(database, { channel, after, limit: pageLength });
    // Every row of a page may be resolved while the server reads it.
    while (page.rows.length === 0 && page.next) page = await fetchConflicts(database, { channel, after: page.next, limit: pageLength });
  } catch (error) {
    if (!(error instanceof RequestError) || error.status !== 400) throw error;
    return [createCard(title, search, createElement("p", { class: "alert", role: "alert" }, error.message))];
  }
  saveFilter(database, channel);
  const { rows, next } = page;
  if (rows.length === 0 && after) return renderConflicts({ overview, database, parameters: removeParameter(parameters, "after") });
  const total = overview.databases.find((entry) => entry.name === database)?.conflict_count ?? 0;
  return [createCard(title, search,
    createTable(["Id", "Winning revision", "Kind", "#Live leaves"], rows.map((row) =>
      [createDocumentLink(row.id, { inbox: "1", channel }), createElement("code", {}, abbreviateRevision(row.rev)),
        row.delete_conflict ? "edit against delete" : row.channel_conflict ? "edit against channels" : "edit against edit", formatCount(row.conflicts.length + 1)]), channel ? `No conflicts in the channel "${channel}".` : "No conflicts."),
    createPager(`${formatCount(total)} in the database`, {
      First: after && formatChangedLink({ after: undefined }),
      Next: next ? formatChangedLink({ after: next }) : undefined,
    }))];
}
