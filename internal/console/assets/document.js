// One document: its revision tree, a leaf's body and, if it is in conflict, the comparison and resolution.

import { fetchRevisionText, fetchTree, formatAttachmentURL, resolveConflict } from "./api.js";
import { createDiff } from "./diff.js";
import { createActionListener, createBadge, createCard, createElement, createErrorOutput, createPager, createTable } from "./dom.js";
import { abbreviateRevision, formatBytes, formatCount } from "./format.js";
import { extractBody, validateBody } from "./json.js";
import { formatChangedLink, formatLink, openLink } from "./route.js";
import { createTree } from "./tree.js";

/** @import {Tree} from "./api.js" */
/** @import {PageContext} from "./main.js" */
/** @typedef {{revision: string, body: string}} Version */

const leavesPerPage = 8;

/**
 * @param {PageContext} context
 * @returns {Promise<Node[]>}
 */
export async function renderDocument({ database, parameters }) {
  const { id = "" } = parameters;
  const tree = await fetchTree(database, id);
  const [winner, ...others] = tree.leaves;
  const skip = Math.min(Number(parameters.skip) || 0, Math.max(0, others.length - 1));
  const liveRevisions = tree.leaves.filter((leaf) => !leaf.deleted).map((leaf) => leaf.rev);
  const selected = tree.leaves.find((leaf) => leaf.rev === parameters.revision) ?? (others[skip]?.deleted === false ? others[skip] : winner);
  /** @type {(revision: string) => Promise<Version>} */
  const fetchVersion = async (revision) => ({ revision, body: extractBody(await fetchRevisionText(database, id, revision)) });
  const version = await fetchVersion(selected.rev);
  const comparable = selected !== winner && !selected.deleted;
  const hasOnlyDeleteConflict = tree.delete_conflict && liveRevisions.length === 1;
  return [
    createTreeCard(tree, liveRevisions.length, skip, selected.rev),
    ...(hasOnlyDeleteConflict ? [createDeleteConflictCard(database, id, selected === winner ? version : await fetchVersion(winner.rev))] : []),
    comparable ? createResolutionCard(database, id, liveRevisions, await fetchVersion(winner.rev), version) : createBodyCard(database, id, version),
  ];
}

/**
 * @param {Tree} tree
 * @param {number} liveCount
 * @param {number} skip the number of losing leaves on earlier pages
 * @param {string} selectedRevision
 * @returns {HTMLElement}
 */
function createTreeCard(tree, liveCount, skip, selectedRevision) {
  const [winner, ...others] = tree.leaves;
  const shown = others.slice(skip, skip + leavesPerPage);
  const parents = new Map(tree.revisions.map(({ rev, parent }) => [rev, parent]));
  const conflicts = [liveCount > 1 && `${formatCount(liveCount)} live leaves`, tree.delete_conflict && "edit against delete"].filter(Boolean).join(", ");
  const badge = conflicts ? createBadge(conflicts, "warning") : createBadge(liveCount ? "no conflict" : "deleted", liveCount ? "good" : "neutral");
  const formatPageLink = (/** @type {number} */ start) => formatChangedLink({ skip: start, revision: undefined });
  const lastSkip = Math.floor((others.length - 1) / leavesPerPage) * leavesPerPage;
  return createCard("Revision tree", badge,
    createElement("div", { class: "scroll" }, createTree([winner, ...shown], parents, selectedRevision)),
    others.length > leavesPerPage && createPager(`The winner and ${formatCount(skip + 1)}–${formatCount(skip + shown.length)} of ${formatCount(others.length)} other leaves`, {
      Previous: skip > 0 ? formatPageLink(Math.max(0, skip - leavesPerPage)) : undefined,
      Next: skip < lastSkip ? formatPageLink(skip + leavesPerPage) : undefined,
      Last: skip < lastSkip ? formatPageLink(lastSkip) : undefined,
    }));
}

/**
 * @param {string} database
 * @param {string} id
 * @param {Version} winner the only live leaf
 * @returns {HTMLElement}
 */
function createDeleteConflictCard(database, id, winner) {
  const errorOutput = createErrorOutput();
  /** @type {(label: string, body: string) => HTMLElement} */
  const createButton = (label, body) => createElement("button", {
    click: createActionListener(errorOutput, async () => {
      await resolveConflict(database, id, [winner.revision], winner.revision, body, true);
      openLink(formatLink("document", { id }));
    }),
  }, label);
  return createCard("Edited and deleted", null,
    createElement("div", { class: "resolution" }, errorOutput, createElement("footer", {},
      createElement("span", { class: "muted" }, "One node deleted this document while another edited it, so it is live again."),
      createButton("Delete again", '{"_deleted":true}'), createButton("Keep the edit", winner.body))));
}

/**
 * @param {string} database
 * @param {string} id
 * @param {Version} version
 * @returns {HTMLElement}
 */
function createBodyCard(database, id, { revision, body }) {
  /** @type {Record<string, {content_type: string, length: number}>} */
  const attachments = JSON.parse(body)._attachments ?? {};
  const rows = Object.entries(attachments).map(([name, attachment]) => [
    createElement("a", { href: formatAttachmentURL(database, id, revision, name), download: name }, name), attachment.content_type, formatBytes(attachment.length),
  ]);
  return createCard("Body", createElement("code", {}, revision),
    rows.length > 0 && createTable(["Attachment", "Type", "#Size"], rows, ""), createElement("pre", {}, body));
}

/**
 * @param {string} database
 * @param {string} id
 * @param {string[]} liveRevisions the leaves that the operator was shown; the server refuses any other set
 * @param {Version} winner
 * @param {Version} conflict
 * @returns {HTMLElement}
 */
function createResolutionCard(database, id, liveRevisions, winner, conflict) {
  const errorOutput = createErrorOutput();
  const editor = createElement("textarea", { "aria-label": "Resolved body", spellcheck: "false", rows: 16 });
  const explanation = createElement("span", { class: "muted" });
  const keepsAllAttachments = createElement("input", { type: "checkbox", checked: true });
  let chosen = winner;
  const form = createElement("form", {
    class: "resolution", hidden: true,
    submit: createActionListener(errorOutput, async () => {
      await resolveConflict(database, id, liveRevisions, chosen.revision, validateBody(editor.value), keepsAllAttachments.checked);
      openLink(formatLink("document", { id }));
    }),
  }, editor, createElement("label", {}, keepsAllAttachments, " Keep the attachments of every leaf, also those not listed above"),
  errorOutput, createElement("footer", {}, explanation, createElement("button", { class: "primary" }, "Resolve")));

  /** @type {(version: Version, badge: HTMLElement) => HTMLElement} */
  const createHeading = (version, badge) => createElement("div", {}, badge, createElement("code", { title: version.revision }, abbreviateRevision(version.revision)),
    createElement("button", {
      click: () => {
        chosen = version;
        editor.value = version.body;
        const otherCount = liveRevisions.length - 1;
        explanation.textContent = `Writes this body on ${abbreviateRevision(version.revision)} and deletes ` +
          `${otherCount === 1 ? "the other live leaf" : `the ${formatCount(otherCount)} other live leaves`}. Edit it to merge.`;
        form.hidden = false;
        editor.focus();
        editor.setSelectionRange(0, 0);
        editor.scrollTop = 0;
      },
    }, "Use this version"));
  return createCard("Compare and resolve", null,
    createElement("div", { class: "diff-heading" }, createHeading(winner, createBadge("winner", "good")), createHeading(conflict, createBadge("conflict", "warning"))),
    createDiff(winner.body, conflict.body), form);
}
