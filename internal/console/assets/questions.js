// Asks the operator about a member that differs between the typed text and an arrived leaf.

import { createDiff } from "./diff.js";
import { askQuestion } from "./dom.js";
import { abbreviateRevision } from "./format.js";
import { compactJSON, indentJSON, listAttachments } from "./json.js";

/** @import {Question, Value} from "./rebase.js" */

// Longer values are shown side by side, not in the sentence.
const maxInlineValueLength = 300;

/**
 * Throws if the operator cancels the question.
 * @param {Question} question
 * @param {() => Promise<string[]>} fetchLiveBodies
 * @returns {Promise<Value>}
 */
export async function askForValue({ revision, path, typed, arrived }, fetchLiveBodies) {
  const [member, edit] = [`The member ${path.join(".")}`, `the new edit ${abbreviateRevision(revision)}`];
  const [typedText, arrivedText] = [typed, arrived].map((value) => (value === undefined ? "absent" : compactJSON(value)));
  const isInline = Math.max(typedText.length, arrivedText.length) <= maxInlineValueLength;
  const text = isInline ? `${member} is ${typedText} in your text, and ${arrivedText} in ${edit}.` : `${member} differs between your text, on the left, and ${edit}.`;
  // A stub is valid only while a live leaf has its content.
  const digest = path.length === 2 && path[0] === "_attachments" && JSON.parse(typed ?? "null")?.digest;
  const isRemoved = digest && !(await fetchLiveBodies()).flatMap(listAttachments).some(([, attachment]) => attachment.digest === digest);
  const answers = isRemoved ? ["Take the new value"] : ["Keep my value", "Take the new value"];
  const answer = await askQuestion(isRemoved ? `${text} No leaf has the attachment of your text any more.` : text, answers,
    !isInline && createDiff(indentJSON(typedText), indentJSON(arrivedText)));
  if (answer === undefined) throw new Error("The changes were not accepted; your text is kept.");
  return answer === answers.length - 1 ? arrived : typed;
}
