// Documents are handled as text: JSON.parse would round large numbers and reorder numeric keys.

const tokenPattern = /"[^"\\]*(?:\\.[^"\\]*)*"|\{\s*\}|\[\s*\]|[{}[\],:]|[^\s{}[\],:"]+/g;

/**
 * @param {string} text valid JSON
 * @returns {string} the same tokens, one member or element per line
 */
export function indentJSON(text) {
  let output = "";
  let depth = 0;
  for (const [token] of text.matchAll(tokenPattern)) {
    if (token === "{" || token === "[") output += `${token}\n${"  ".repeat(++depth)}`;
    else if (token === "}" || token === "]") output += `\n${"  ".repeat(--depth)}${token}`;
    else if (token === ",") output += `,\n${"  ".repeat(depth)}`;
    else output += token === ":" ? ": " : token;
  }
  return output;
}

/**
 * @param {string} text a valid JSON object
 * @returns {string[]} the indented text of each member
 */
function splitMembers(text) {
  return indentJSON(text).slice(1, -1).trim().split(/,\n {2}(?=")/).filter(Boolean);
}

/**
 * @param {string} text a valid JSON object
 * @returns {string} the object, indented, without its _id and _rev members
 */
export function extractBody(text) {
  const kept = splitMembers(text).filter((member) => !/^"_(id|rev)":/.test(member));
  return kept.length ? `{\n  ${kept.join(",\n  ")}\n}` : "{}";
}

/**
 * @param {string} text
 * @returns {string} text, if it is a JSON object
 */
export function validateBody(text) {
  const value = JSON.parse(text);
  if (typeof value !== "object" || value === null || Array.isArray(value)) {
    throw new TypeError("The body must be a JSON object.");
  }
  return text;
}

/**
 * @param {string} text a valid JSON object
 * @returns {[string, {content_type: string, length: number}][]}
 */
export function listAttachments(text) {
  return Object.entries(JSON.parse(text)._attachments ?? {});
}

/**
 * @param {string} left a valid JSON object, as is right
 * @param {string} right
 * @returns {boolean} whether both have the same members in any order, apart from _id, _rev and _attachments
 */
export function hasSameMembers(left, right) {
  const normalize = (/** @type {string} */ text) => splitMembers(text).filter((member) => !/^"_(id|rev|attachments)":/.test(member)).sort().join();
  return normalize(left) === normalize(right);
}
