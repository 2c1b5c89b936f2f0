// The comparison of two leaves, and the editor that resolves their conflict.

import { fetchVersion, formatAttachmentURL, RequestError } from "./api.js";
import { createDiff } from "./diff.js";
import { createActionListener, createBadge, createCard, createElement, createErrorOutput } from "./dom.js";
import { loadDraft, saveDraft } from "./drafts.js";
import { abbreviateRevision, formatCount } from "./format.js";
import { listAttachments, validateBody } from "./json.js";
import { askForValue } from "./questions.js";
import { rebaseDraft } from "./rebase.js";
import { createChangesCard, isSameSnapshot, pinSnapshot, takeSnapshot, unpinSnapshot } from "./review.js";
import { isDocumentOpen, openLink } from "./route.js";
import { resolveConflict } from "./submit.js";

/** @import {Tree, Version} from "./api.js" */
/** @import {Draft} from "./drafts.js" */
/** @import {RebaseCallbacks} from "./rebase.js" */

/**
 * Returns the editor of the document's draft, which is hidden without one, and the list of changes that the operator has yet to accept.
 * @param {string} database
 * @param {string} id
 * @param {Tree} tree
 * @param {Version[]} shownVersions the leaves whose bodies the page shows
 * @returns {{card: HTMLElement, changes: HTMLElement, chooseVersion: (version: Version) => void}}
 */
export function createResolutionEditor(database, id, tree, shownVersions) {
  const current = takeSnapshot(tree);
  const pinned = pinSnapshot(database, id, current);
  let draft = loadDraft(database, id);
  let isLocked = false;
  const errorOutput = createErrorOutput();
  const changes = createElement("div", { class: "stack" });
  const explanation = createElement("span", { class: "muted" });
  const updateDraft = (/** @type {Partial<Draft>} */ members) => {
    draft &&= { ...draft, ...members };
    for (const { revision, body } of shownVersions) {
      if (draft && revision !== draft.revision) draft.otherBodies = { ...draft.otherBodies, [revision]: body };
    }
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
  /** @type {Map<string, Promise<string>>} */
  const fetchedBodies = new Map();
  const fetchBody = (/** @type {string} */ revision) => {
    const body = fetchedBodies.get(revision) ?? fetchVersion(database, id, revision).then((version) => version.body, (/** @type {unknown} */ cause) => {
      fetchedBodies.delete(revision);
      const isSuperseded = cause instanceof RequestError && cause.status === 404;
      throw isSuperseded ? new Error("The document has changed again, so nothing was accepted. Reload to compare; your text is kept.", { cause }) : cause;
    });
    fetchedBodies.set(revision, body);
    return body;
  };
  const isOpen = () => card.isConnected && isDocumentOpen(database, id);
  /** @type {RebaseCallbacks["chooseValue"]} */
  const chooseValue = async (question) => {
    if (!isOpen()) throw new Error("The page was left, so nothing was accepted.");
    return askForValue(question, () => Promise.all(current.liveRevisions.map(fetchBody)));
  };
  // An action returns true if it reloads the page. The lock then lasts until this editor is replaced.
  const runLocked = async (/** @type {() => Promise<boolean>} */ action) => {
    if (isLocked) return;
    let isReloading = false;
    isLocked = true;
    updateControls();
    try {
      isReloading = await action();
    } finally {
      isLocked = isReloading;
      updateControls();
    }
  };
  const acceptChanges = () => runLocked(async () => {
    const rebased = draft && await rebaseDraft(draft, tree, { fetchBody, chooseValue });
    if (!isOpen()) return false;
    draft = rebased;
    updateDraft({ reviewed: current });
    editor.value = draft?.body ?? "";
    unpinSnapshot();
    pinSnapshot(database, id, current);
    openLink();
    return true;
  });
  const otherCount = current.liveRevisions.length - 1;
  const isConflicted = otherCount > 0 || current.hasDeleteConflict || current.hasChannelConflict;
  const discardButton = createElement("button", { type: "button", click: discardDraft }, "Discard");
  const resolveButton = createElement("button", { class: "primary" }, "Resolve");
  const card = createCard("Resolution", null, createElement("form", {
    class: "resolution",
    submit: createActionListener(errorOutput, () =>
      runLocked(async () => draft !== undefined && resolveConflict(database, id, current, { ...draft, body: validateBody(editor.value) }))),
  }, editor, createElement("label", {}, keepsAll, " Keep the attachments of every leaf, also those not listed above"), errorOutput,
  createElement("footer", {}, explanation, discardButton, resolveButton)));

  /** @returns {void} */
  function updateControls() {
    editor.readOnly = keepsAll.disabled = discardButton.disabled = isLocked;
    resolveButton.disabled = isLocked || current.liveRevisions.length === 0;
  }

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
    const effect = effects.filter(Boolean).join(" and ");
    explanation.textContent = isConflicted ? `${effect}. Edit it to merge.` : current.liveRevisions.length ? `No conflict is left. ${effect}.` : "No conflict is left.";
  }

  updateControls();
  if (draft) updateDraft({});
  showDraft();
  return {
    card,
    changes,
    chooseVersion({ revision, body }) {
      if (isLocked) return;
      if (draft?.isEdited && !confirm("Replace the text that you have typed with this version?")) return;
      replaceDraft({ revision, body, isEdited: false, keepsAllAttachments: draft?.keepsAllAttachments ?? true, reviewed: pinned, baseBody: body, otherBodies: draft?.otherBodies });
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
    .map(([name, attachment]) => {
      const url = formatAttachmentURL(database, id, revision, name);
      return createElement("a", { href: url, download: name, title: name },
        attachment.content_type.startsWith("image/") ? createElement("img", { src: url, alt: name, loading: "lazy" }) : name);
    }));
  return createCard("Compare", null,
    createElement("div", { class: "diff-heading" }, createHeading(winner, createBadge("winner", "good")), createHeading(conflict, createBadge("conflict", "warning"))),
    previews.flat().length > 0 && createElement("div", { class: "diff-heading previews" }, ...previews.map((links) => createElement("div", {}, ...links))),
    createDiff(winner.body, conflict.body));
}
