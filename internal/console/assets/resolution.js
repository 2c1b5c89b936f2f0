// The comparison of two leaves, and the editor that resolves their conflict.

import { fetchVersion, formatAttachmentURL } from "./api.js";
import { createDiff } from "./diff.js";
import { createActionListener, createBadge, createCard, createElement, createErrorOutput } from "./dom.js";
import { loadDraft, saveDraft } from "./drafts.js";
import { abbreviateRevision, formatCount } from "./format.js";
import { listAttachments, validateBody } from "./json.js";
import { findRebaseTarget, mergeValues } from "./rebase.js";
import { createChangesCard, isSameSnapshot, pinSnapshot, takeSnapshot, unpinSnapshot } from "./review.js";
import { openLink } from "./route.js";
import { resolveConflict } from "./submit.js";

/** @import {Tree, Version} from "./api.js" */
/** @import {Draft} from "./drafts.js" */

/**
 * Returns the editor of the document's draft, which is hidden without one, and the list of changes that the operator has yet to accept.
 * @param {string} database
 * @param {string} id
 * @param {Tree} tree
 * @returns {{card: HTMLElement, changes: HTMLElement, chooseVersion: (version: Version) => void}}
 */
export function createResolutionEditor(database, id, tree) {
  const current = takeSnapshot(tree);
  const pinned = pinSnapshot(database, id, current);
  let draft = loadDraft(database, id);
  const errorOutput = createErrorOutput();
  const changes = createElement("div", { class: "stack" });
  const explanation = createElement("span", { class: "muted" });
  const updateDraft = (/** @type {Partial<Draft>} */ members) => {
    draft &&= { ...draft, ...members };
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
  const replaceDraft = (/** @type {Draft | undefined} */ next) => {
    draft = next;
    updateDraft({});
    showDraft();
  };
  const discardDraft = () => {
    if (!draft?.isEdited || confirm("Discard the text that you have typed?")) replaceDraft(undefined);
  };
  const rebaseDraft = async () => {
    if (!draft || current.liveRevisions.length === 0 || current.liveRevisions.includes(draft.revision)) return;
    const { revision, isDescendant, isNew } = findRebaseTarget(tree, current.liveRevisions, draft);
    // An unedited body without a known successor would only overwrite newer edits.
    if (!isDescendant && !draft.isEdited) return replaceDraft(undefined);
    const arrived = (await fetchVersion(database, id, revision)).body;
    if (!draft || !card.isConnected) return;
    const typed = validateBody(draft.body);
    updateDraft({ revision, baseBody: arrived, body: isNew ? await mergeValues({ base: draft.baseBody, typed, arrived }, isDescendant) : typed });
  };
  const acceptChanges = async () => {
    await rebaseDraft();
    if (!card.isConnected) return; // The operator has left the page.
    updateDraft({ reviewed: current });
    unpinSnapshot();
    pinSnapshot(database, id, current);
    openLink();
  };
  const otherCount = current.liveRevisions.length - 1;
  const isConflicted = otherCount > 0 || current.hasDeleteConflict || current.hasChannelConflict;
  const card = createCard("Resolution", null, createElement("form", {
    class: "resolution",
    submit: createActionListener(errorOutput, async () => draft && resolveConflict(database, id, current, { ...draft, body: validateBody(editor.value) })),
  }, editor, createElement("label", {}, keepsAll, " Keep the attachments of every leaf, also those not listed above"), errorOutput,
  createElement("footer", {}, explanation, createElement("button", { type: "button", click: discardDraft }, "Discard"),
    createElement("button", { class: "primary", disabled: !isConflicted }, "Resolve"))));

  /** @returns {void} */
  function showDraft() {
    const reviewed = draft ? draft.reviewed : pinned;
    changes.replaceChildren(...(isSameSnapshot(reviewed, current) ? [] : [createChangesCard(reviewed, current, acceptChanges)]));
    card.hidden = !draft;
    if (!draft) return;
    [editor.value, keepsAll.checked] = [draft.body, draft.keepsAllAttachments];
    const effects = [
      `Writes this body on ${abbreviateRevision(draft.revision)}`,
      otherCount > 0 && `deletes ${otherCount === 1 ? "the other live leaf" : `the ${formatCount(otherCount)} other live leaves`}`,
      current.hasDeleteConflict && "overrides the deletion",
    ];
    explanation.textContent = isConflicted ? `${effects.filter(Boolean).join(" and ")}. Edit it to merge.` : "No conflict is left.";
  }

  showDraft();
  return {
    card,
    changes,
    chooseVersion({ revision, body }) {
      if (draft?.isEdited && !confirm("Replace the text that you have typed with this version?")) return;
      replaceDraft({ revision, body, isEdited: false, keepsAllAttachments: draft?.keepsAllAttachments ?? true, reviewed: pinned, baseBody: body });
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
    .filter(([, attachment]) => attachment.content_type.startsWith("image/"))
    .map(([name]) => {
      const url = formatAttachmentURL(database, id, revision, name);
      return createElement("a", { href: url, download: name, title: name }, createElement("img", { src: url, alt: name, loading: "lazy" }));
    }));
  return createCard("Compare", null,
    createElement("div", { class: "diff-heading" }, createHeading(winner, createBadge("winner", "good")), createHeading(conflict, createBadge("conflict", "warning"))),
    previews.flat().length > 0 && createElement("div", { class: "diff-heading previews" }, ...previews.map((links) => createElement("div", {}, ...links))),
    createDiff(winner.body, conflict.body));
}
