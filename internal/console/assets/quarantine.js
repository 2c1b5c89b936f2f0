// The quarantine: the list of pending records, and one record with its actions.

import { discardRecord, fetchRecords, fetchRecordText, formatRecordAttachmentURL, releaseRecord } from "./api.js";
import { askQuestion, createActionListener, createCard, createElement, createErrorOutput, createPager, createSearch, createTable, isolateStrings } from "./dom.js";
import { formatBytes, formatChannels, formatCount } from "./format.js";
import { indentJSON, parseMembers } from "./json.js";
import { createDocumentLink } from "./lists.js";
import { formatChangedLink, formatLink, openLink, removeParameter } from "./route.js";

/** @import {PendingRecord, RecordDetails} from "./api.js" */
/** @import {PageContext} from "./main.js" */

const pageLength = 50;

/**
 * @param {PendingRecord} record
 * @returns {string}
 */
function formatSenders(record) {
  return record.senders.join(" through ") || "a server";
}

/**
 * @param {PageContext} context
 * @returns {Promise<Node[]>}
 */
export async function renderQuarantine({ overview, database, parameters }) {
  const { sender = "", after, record } = parameters;
  if (record) return renderRecord(database, record, overview.role === "hub");
  const page = await fetchRecords(database, { sender, after, limit: pageLength });
  if (page.rows.length === 0 && after) return renderQuarantine({ overview, database, parameters: removeParameter(parameters, "after") });
  return [createCard("Uploads that are not merged", createSearch("Sender", sender, (value) => formatLink("quarantine", { sender: value.trim() })),
    createTable(["Document", "Sender", "Received", "Reason"], page.rows.map((row) => [
      createElement("a", { class: "mono", href: formatLink("quarantine", { record: row.id }) }, row.document),
      formatSenders(row), new Date(row.received_at).toLocaleString(), row.reason,
    ]), "No pending records."),
    createPager(`${formatCount(page.total_rows)} in all`, {
      First: after && formatChangedLink({ after: undefined }),
      Next: page.next ? formatChangedLink({ after: page.next }) : undefined,
    }))];
}

/**
 * @param {string} database
 * @param {string} id
 * @param {boolean} isHub only a hub can release a record
 * @returns {Promise<Node[]>}
 */
async function renderRecord(database, id, isHub) {
  const text = await fetchRecordText(database, id);
  /** @type {RecordDetails} */
  const record = JSON.parse(text);
  const { current_channels: current, claimed_channels: claimed } = record;
  const failure = createErrorOutput();
  /** @type {(label: string, question: string, action: () => Promise<void>) => HTMLElement} */
  const createAction = (label, question, action) => createElement("button", {
    click: createActionListener(failure, async () => {
      if (await askQuestion(question, [label]) === undefined) return;
      await action();
      openLink(formatLink("quarantine"));
    }),
  }, label);
  const isMove = claimed.length > 0 && JSON.stringify(claimed) !== JSON.stringify(current);
  const attachments = record.leaves.flatMap((leaf) => Object.entries(leaf._attachments ?? {}));
  return [failure, createCard("Pending record", createElement("code", {}, record.id),
    createTable(["Document", "Sender", "Current channels", "Claimed channels", "Reason"], [[
      current ? createDocumentLink(record.document) : record.document, formatSenders(record),
      current ? formatChannels(current) : "not on this node", formatChannels(claimed), record.reason,
    ]], ""),
    createElement("pre", {}, isolateStrings(indentJSON(parseMembers(text).get("leaves") ?? "[]"))),
    attachments.length > 0 && createTable(["Attachment", "#Size"], attachments.map(([name, stub]) => [
      createElement("a", { href: formatRecordAttachmentURL(database, id, stub.content_sha256), download: name }, name), formatBytes(stub.length),
    ]), ""),
    createElement("footer", {}, createElement("span"),
      createAction("Discard", "Delete this record? Its author keeps the edit, which stays refused.", () => discardRecord(database, id)),
      isHub && createAction("Release", "Merge these revisions, without moving the document?", () => releaseRecord(database, id, false)),
      isHub && isMove && createAction("Release and move", `Merge these revisions, and move the document to ${formatChannels(claimed)}?`,
        () => releaseRecord(database, id, true))))];
}
