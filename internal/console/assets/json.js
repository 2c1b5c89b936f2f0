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
 * @returns {string} the object, indented, without its _id and _rev members
 */
export function extractBody(text) {
  const members = indentJSON(text).slice(1, -1).trim().split(/,\n {2}(?=")/);
  const kept = members.filter((member) => member && !/^"_(id|rev)":/.test(member));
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
