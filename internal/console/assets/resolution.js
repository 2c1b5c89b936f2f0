// The comparison of two leaves, and the editor that resolves their conflict.

import { fetchRevisionText, fetchTree, formatAttachmentURL, postResolution, RequestError } from "./api.js";
import { createDiff } from "./diff.js";
import { createActionListener, createBadge, createCard, createElement, createErrorOutput } from "./dom.js";
import { loadDraft, saveDraft } from "./drafts.js";
import { abbreviateRevision, formatCount } from "./format.js";
import { hasSameMembers, listAttachments, validateBody } from "./json.js";
import { formatLink, openLink } from "./route.js";

/** @import {Version} from "./document.js" */
/** @import {Draft} from "./drafts.js" */

const maxPreviewCount = 12;

/**
 * Sends a resolution and reloads the page. After a lost reply, it looks up whether the resolution was written.
 * @param {string} database
 * @param {string} id
 * @param {Omit<Draft, "isEdited">} resolution
 * @returns {Promise<void>}
 */
export async function resolveConflict(database, id, { liveRevisions, revision, body, keepsAllAttachments }) {
  try {
    await postResolution(database, id, liveRevisions, revision, body, keepsAllAttachments);
  } catch (error) {
    // A browser repeats a request whose connection broke, so a 409 may answer the repetition.
    if (error instanceof RequestError && error.status < 500 && error.status !== 409) throw error;
    const outcome = await findOutcome(database, id, revision, body).catch(() => "unknown");
    const isConflict = error instanceof RequestError && error.status === 409;
    if (outcome === "absent" && isConflict) {
      throw new Error("The document has changed since this page was loaded, so nothing was written. Reload to compare; your text is kept.");
    } else if (outcome !== "written") {
      const cause = isConflict ? "The document has changed" : error instanceof Error ? error.message : String(error);
      throw new Error(`${cause}. The resolution may or may not have been written. Reload to see; your text is kept.`);
    }
  }
  saveDraft(database, id, undefined);
  openLink(formatLink("document", { id }));
}

/**
 * @param {string} database
 * @param {string} id
 * @param {string} revision
 * @param {string} body
 * @returns {Promise<"written" | "absent" | "unknown">} whether a leaf extends revision with body
 */
async function findOutcome(database, id, revision, body) {
  const { leaves, revisions } = await fetchTree(database, id);
  const isLeaf = (/** @type {string} */ candidate) => leaves.some((leaf) => leaf.rev === candidate);
  if (isLeaf(revision)) return "absent";
  for (const child of revisions.filter(({ rev, parent }) => parent === revision && isLeaf(rev))) {
    if (hasSameMembers(await fetchRevisionText(database, id, child.rev), body)) return "written";
  }
  return "unknown";
}

/**
 * Returns the editor of the document's draft, which is hidden without one.
 * @param {string} database
 * @param {string} id
 * @param {string[]} liveRevisions the leaves that the operator was shown, winner first; the server refuses any other set
 * @returns {{card: HTMLElement, chooseVersion: (version: Version) => void}}
 */
export function createResolutionEditor(database, id, liveRevisions) {
  let draft = loadDraft(database, id);
  const errorOutput = createErrorOutput();
  const notice = createElement("p", { class: "alert warning" });
  const explanation = createElement("span", { class: "muted" });
  const updateDraft = (/** @type {Partial<Draft>} */ changes) => {
    draft &&= { ...draft, ...changes };
    try {
      saveDraft(database, id, draft);
    } catch {
      errorOutput.textContent = "The text is too long to survive a reload of this page.";
    }
  };
  /** @type {HTMLTextAreaElement} */
  const editor = createElement("textarea", { "aria-label": "Resolved body", spellcheck: "false", rows: 16, input: () => updateDraft({ body: editor.value, isEdited: true }) });
  /** @type {HTMLInputElement} */
  const keepsAll = createElement("input", { type: "checkbox", change: () => updateDraft({ keepsAllAttachments: keepsAll.checked }) });
  const getKeptRevision = () => draft && liveRevisions.includes(draft.revision) ? draft.revision : liveRevisions[0];
  const replaceDraft = (/** @type {Draft | undefined} */ next) => {
    draft = next;
    updateDraft({});
    showDraft();
  };
  const card = createCard("Resolution", null, createElement("form", {
    class: "resolution",
    submit: createActionListener(errorOutput, () =>
      resolveConflict(database, id, { liveRevisions, revision: getKeptRevision(), body: validateBody(editor.value), keepsAllAttachments: keepsAll.checked })),
  }, notice, editor, createElement("label", {}, keepsAll, " Keep the attachments of every leaf, also those not listed above"), errorOutput,
  createElement("footer", {}, explanation, createElement("button", { type: "button", click: () => replaceDraft(undefined) }, "Discard"),
    createElement("button", { class: "primary", disabled: liveRevisions.length < 2 }, "Resolve"))));

  /** @returns {void} */
  function showDraft() {
    card.hidden = !draft;
    if (!draft) return;
    [editor.value, keepsAll.checked] = [draft.body, draft.keepsAllAttachments];
    notice.textContent = String(draft.liveRevisions) === String(liveRevisions) ? "" : "The document has changed since you started this text.";
    const otherCount = liveRevisions.length - 1;
    explanation.textContent = otherCount < 1 ? "No conflict is left." : `Writes this body on ${abbreviateRevision(getKeptRevision())} and deletes ` +
      `${otherCount === 1 ? "the other live leaf" : `the ${formatCount(otherCount)} other live leaves`}. Edit it to merge.`;
  }

  showDraft();
  return {
    card,
    chooseVersion({ revision, body }) {
      if (draft?.isEdited && !confirm("Replace the text that you have typed with this version?")) return;
      replaceDraft({ revision, body, isEdited: false, keepsAllAttachments: draft?.keepsAllAttachments ?? true, liveRevisions });
      editor.focus();
      editor.setSelectionRange(0, 0);
      editor.scrollTop = 0;
    },
  };
}

/**
 * @param {string} database
 * @param {string} id
 * @param {Version} winner
 * @param {Version} conflict
 * @param {(version: Version) => void} chooseVersion
 * @returns {HTMLElement}
 */
export function createComparisonCard(database, id, winner, conflict, chooseVersion) {
  /** @type {(version: Version, badge: HTMLElement) => HTMLElement} */
  const createHeading = (version, badge) => createElement("div", {}, badge, createElement("code", { title: version.revision }, abbreviateRevision(version.revision)),
    createElement("button", { click: () => chooseVersion(version) }, "Use this version"));
  const previews = [winner, conflict].map(({ revision, body }) => listAttachments(body)
    .filter(([, attachment]) => attachment.content_type.startsWith("image/")).slice(0, maxPreviewCount)
    .map(([name]) => {
      const url = formatAttachmentURL(database, id, revision, name);
      return createElement("a", { href: url, download: name, title: name }, createElement("img", { src: url, alt: name, loading: "lazy" }));
    }));
  return createCard("Compare", null,
    createElement("div", { class: "diff-heading" }, createHeading(winner, createBadge("winner", "good")), createHeading(conflict, createBadge("conflict", "warning"))),
    previews.flat().length > 0 && createElement("div", { class: "diff-heading previews" }, ...previews.map((links) => createElement("div", {}, ...links))),
    createDiff(winner.body, conflict.body));
}
