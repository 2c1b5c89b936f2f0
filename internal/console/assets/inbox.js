// Moves through the conflicts of one filter. The link of a document that was opened from the list has the parameters inbox and channel.

import { fetchConflicts } from "./api.js";
import { createActionListener, createElement, createErrorOutput } from "./dom.js";
import { formatLink, isDocumentOpen, openLink, readRoute } from "./route.js";

/** @type {Map<string, string>} the last channel filter of each database */
const filters = new Map();

/**
 * @param {string} database
 * @param {string} channel
 * @returns {void}
 */
export function saveFilter(database, channel) {
  filters.set(database, channel);
}

/** @returns {string} the link of the list, with its last filter */
export function formatInboxLink() {
  const { database = "", inbox, channel } = readRoute().parameters;
  return formatLink("conflicts", { channel: inbox ? channel : filters.get(database) });
}

/**
 * @param {string} database
 * @param {string} id
 * @returns {Promise<string | undefined>} the link of the filter's next conflict, wrapping around, or else of the list. Outside the inbox it is undefined.
 */
export async function findNextLink(database, id) {
  const { inbox, channel } = readRoute().parameters;
  if (!inbox) return undefined;
  for (const after of [id, undefined]) {
    const next = (await fetchConflicts(database, { channel, after, limit: 1 })).rows.find((row) => row.id !== id);
    if (next) return formatLink("document", { id: next.id, inbox, channel });
  }
  return formatInboxLink();
}

/**
 * @param {string} database
 * @param {string} id
 * @returns {HTMLElement[]} nothing outside the inbox
 */
export function createInboxBar(database, id) {
  const { inbox, channel } = readRoute().parameters;
  if (!inbox) return [];
  const errorOutput = createErrorOutput();
  const click = createActionListener(errorOutput, async () => {
    const link = await findNextLink(database, id);
    if (isDocumentOpen(database, id)) openLink(link);
  });
  return [createElement("footer", {}, createElement("a", { href: formatInboxLink() }, channel ? `Back to the list of ${channel}` : "Back to the list"),
    createElement("button", { click }, "Next conflict")), errorOutput];
}
