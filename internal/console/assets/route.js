// The whole state of the console is in the URL fragment: #page?name=value.

/** @typedef {{page: string, parameters: Record<string, string | undefined>}} Route */

/** @returns {Route} */
export function readRoute() {
  const [page, query] = location.hash.slice(1).split("?");
  return { page: page || "overview", parameters: Object.fromEntries(new URLSearchParams(query)) };
}

/**
 * @param {string} database
 * @param {string} id
 * @returns {boolean} whether the route is the page of that document
 */
export function isDocumentOpen(database, id) {
  const { page, parameters } = readRoute();
  return page === "document" && parameters.database === database && parameters.id === id;
}

/**
 * @param {Route["parameters"]} parameters
 * @returns {number} the parameter skip, or 0 unless it is a positive integer
 */
export function parseSkip(parameters) {
  const skip = Number(parameters.skip);
  return Number.isSafeInteger(skip) && skip > 0 ? skip : 0;
}

/**
 * @param {Record<string, string | number | boolean | undefined>} parameters empty values are left out
 * @returns {string}
 */
export function formatQuery(parameters) {
  return new URLSearchParams(Object.entries(parameters).filter(([, value]) => value).map(([name, value]) => [name, String(value)])).toString();
}

/**
 * Links to a page of the current database, unless parameters name another.
 * @param {string} page
 * @param {Record<string, string | number | undefined>} [parameters]
 * @returns {string}
 */
export function formatLink(page, parameters = {}) {
  return `#${page}?${formatQuery({ database: readRoute().parameters.database, ...parameters })}`;
}

/**
 * Links to the current page with some parameters changed.
 * @param {Record<string, string | number | undefined>} changes
 * @returns {string}
 */
export function formatChangedLink(changes) {
  const { page, parameters } = readRoute();
  return formatLink(page, { ...parameters, ...changes });
}

/**
 * Returns to the first page of a list whose later page has become empty, without a new entry in the history.
 * @param {Route["parameters"]} parameters
 * @param {string} name the parameter that selects the page
 * @returns {Route["parameters"]}
 */
export function removeParameter(parameters, name) {
  if (readRoute().parameters[name] === parameters[name]) history.replaceState(null, "", formatChangedLink({ [name]: undefined }));
  return { ...parameters, [name]: undefined };
}

/**
 * Opens a link, or loads the current page again.
 * @param {string} [link]
 * @returns {void}
 */
export function openLink(link = location.hash) {
  if (link === location.hash) dispatchEvent(new HashChangeEvent("hashchange"));
  else location.hash = link;
}
