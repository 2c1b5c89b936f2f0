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
 * @param {string} text valid JSON
 * @returns {string} the same tokens without white space
 */
export function compactJSON(text) {
  return (text.match(tokenPattern) ?? []).join("");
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
  return joinMembers(splitMembers(text).filter((member) => !/^"_(id|rev)":/.test(member)));
}

/**
 * @param {string[]} members
 * @returns {string}
 */
function joinMembers(members) {
  return members.length ? `{\n  ${members.join(",\n  ")}\n}` : "{}";
}

/**
 * @param {string} text a valid JSON object
 * @returns {Map<string, string>} the text of each member's value, by name
 */
export function parseMembers(text) {
  return new Map(splitMembers(text).map((member) => {
    const name = member.matchAll(tokenPattern).next().value?.[0] ?? "";
    return [JSON.parse(name), member.slice(name.length + ": ".length)];
  }));
}

/**
 * @param {Map<string, string>} members as parseMembers returns them
 * @returns {string} the object, indented
 */
export function formatObject(members) {
  return indentJSON(`{${[...members].map(([name, value]) => `${JSON.stringify(name)}:${value}`).join()}}`);
}

/**
 * @param {string} text a valid JSON object
 * @param {string} name
 * @param {unknown} value
 * @returns {string} the object, indented
 */
export function replaceMember(text, name, value) {
  return formatObject(parseMembers(text).set(name, JSON.stringify(value)));
}

/**
 * @param {string} text
 * @returns {string} text, if it is a JSON object without duplicate members
 */
export function validateBody(text) {
  const value = JSON.parse(text);
  if (typeof value !== "object" || value === null || Array.isArray(value)) {
    throw new TypeError("The body must be a JSON object.");
  }
  /** @type {Set<string>[]} the member names of each open object or array */
  const scopes = [];
  let previous = "";
  for (const [token] of text.matchAll(tokenPattern)) {
    if (token === "{" || token === "[") scopes.push(new Set());
    else if (token === "}" || token === "]") scopes.pop();
    else if (token === ":") {
      const [names, name] = [scopes[scopes.length - 1], JSON.parse(previous)];
      if (names.has(name)) throw new TypeError(`The member ${previous} occurs twice in one object.`);
      names.add(name);
    }
    previous = token;
  }
  return text;
}

/**
 * @param {string} text a valid JSON object
 * @returns {[string, {content_type: string, length: number, digest?: string}][]}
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

/**
 * @param {string} text a valid JSON array
 * @returns {string[]} the text of each element
 */
export function parseElements(text) {
  return indentJSON(text).slice(1, -1).trim().split(/,\n {2}(?=\S)/).filter(Boolean);
}

/**
 * @param {string} pointer a JSON Pointer
 * @returns {string[]}
 */
export function splitPointer(pointer) {
  return pointer.split("/").slice(1).map((segment) => segment.replaceAll("~1", "/").replaceAll("~0", "~"));
}

/**
 * @param {string} text a valid JSON object or array
 * @returns {Map<string, string>} its members by name, or its elements by index
 */
function parseChildren(text) {
  return text.startsWith("[") ? new Map(parseElements(text).map((element, index) => [String(index), element])) : parseMembers(text);
}

/**
 * @param {string} text a valid JSON object
 * @param {string} pointer passes only through objects and arrays
 * @returns {string | undefined} the text of the value
 */
export function findValue(text, pointer) {
  /** @type {string | undefined} */
  let value = text;
  for (const segment of splitPointer(pointer)) value &&= parseChildren(value).get(segment);
  return value;
}

/**
 * @param {string} text a valid JSON object
 * @param {string} pointer passes only through objects and arrays
 * @param {string | undefined} value undefined removes the member
 * @returns {string} the object, indented
 */
export function replaceValue(text, pointer, value) {
  /** @type {(container: string, segments: string[]) => string} */
  const replaceChild = (container, [name, ...rest]) => {
    const children = parseChildren(container);
    const child = rest.length ? replaceChild(children.get(name) ?? "{}", rest) : value;
    if (child === undefined) children.delete(name);
    else children.set(name, child);
    return container.startsWith("[") ? `[${[...children.values()].join()}]` : formatObject(children);
  };
  return replaceChild(text, splitPointer(pointer));
}
