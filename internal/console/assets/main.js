// The application shell: login, navigation and the page of the current route.

import { fetchOverview, logIn, logOut, RequestError } from "./api.js";
import { renderDevices } from "./devices.js";
import { renderDocument } from "./document.js";
import { createActionListener, createBadge, createElement, createErrorOutput } from "./dom.js";
import { formatCount } from "./format.js";
import { renderConflicts, renderDocuments } from "./lists.js";
import { renderOverview } from "./overview.js";
import { formatChangedLink, formatLink, openLink, readRoute } from "./route.js";

/** @import {Overview} from "./api.js" */
/** @typedef {{overview: Overview, database: string, parameters: Record<string, string | undefined>}} PageContext */
/** @typedef {{title: string, render: (context: PageContext) => Promise<Node[]>}} Page */

const refreshMilliseconds = 10_000;

/** @type {Map<string, Page>} */
const pages = new Map([
  ["overview", { title: "Overview", render: renderOverview }],
  ["devices", { title: "Devices", render: renderDevices }],
  ["documents", { title: "Documents", render: renderDocuments }],
  ["conflicts", { title: "Conflicts", render: renderConflicts }],
  ["document", { title: "", render: renderDocument }],
]);

// A response that arrives after a later navigation is discarded.
let navigationCount = 0;
let refreshTimer = 0;
let shownSubject = "";

/** @returns {Promise<void>} */
async function showRoute() {
  const navigation = ++navigationCount;
  clearTimeout(refreshTimer);
  const route = readRoute();
  const subject = `${route.page}/${route.parameters.id}`;
  /** @type {Overview | undefined} */
  let overview;
  /** @type {Node[]} */
  let content;
  try {
    overview = await fetchOverview();
    if (navigation !== navigationCount) return;
    const database = route.parameters.database ?? overview.databases[0]?.name ?? "";
    history.replaceState(null, "", formatChangedLink({ database }));
    const page = pages.get(route.page);
    if (!page) throw new Error(`There is no page "${route.page}".`);
    if (!database && route.page !== "overview") throw new Error("This node has no database.");
    content = await page.render({ overview, database, parameters: route.parameters });
  } catch (error) {
    if (error instanceof RequestError && (error.status === 401 || (error.status === 403 && !overview))) {
      if (navigation === navigationCount) showLogin(error.status === 403 ? "The console is for administrators." : "");
      return;
    }
    content = [createElement("p", { class: "alert", role: "alert" }, error instanceof Error ? error.message : String(error))];
  }
  if (navigation !== navigationCount) return;
  showShell(overview, content);
  if (subject !== shownSubject) scrollTo(0, 0);
  shownSubject = subject;
  if (route.page === "overview") refreshTimer = window.setTimeout(refreshIfVisible, refreshMilliseconds);
}

/** @returns {void} */
function refreshIfVisible() {
  if (document.hidden || document.activeElement instanceof HTMLSelectElement) refreshTimer = window.setTimeout(refreshIfVisible, refreshMilliseconds);
  else void showRoute();
}

/** @returns {HTMLElement} */
function createBrand() {
  return createElement("div", { class: "brand" }, createElement("img", { src: "logo.svg", alt: "" }), "Coppice");
}

/**
 * @param {Overview | undefined} overview absent if the server did not answer
 * @param {Node[]} content
 * @returns {void}
 */
function showShell(overview, content) {
  const { page, parameters } = readRoute();
  const databases = overview?.databases ?? [];
  const conflictCount = databases.find((entry) => entry.name === parameters.database)?.conflict_count;
  const section = page === "document" ? "documents" : page;
  const links = [...pages].filter(([, { title }]) => title).map(([name, { title }]) =>
    createElement("a", { href: formatLink(name), "aria-current": name === section && "page" },
      title, name === "conflicts" && conflictCount ? createElement("span", {}, formatCount(conflictCount)) : null));
  /** @type {HTMLSelectElement} */
  const selector = createElement("select", { "aria-label": "Database", change: () => openLink(formatLink(section, { database: selector.value })) },
    ...databases.map(({ name }) => createElement("option", { selected: name === parameters.database }, name)));
  const healthy = overview?.problems.length === 0 && !overview.tasks.some((task) => task.error);
  const errorOutput = createErrorOutput();
  const title = pages.get(page)?.title || parameters.id || "Coppice";
  document.title = `${title} · ${overview?.name ?? "Coppice"}`;
  document.body.replaceChildren(
    createElement("aside", {}, createBrand(), createElement("nav", {}, ...links),
      createElement("button", { click: createActionListener(errorOutput, () => logOut().then(showRoute)) }, "Log out")),
    createElement("main", {},
      createElement("header", {}, createElement("h1", {}, title),
        overview && createElement("span", { class: "muted" }, `${overview.name} · ${overview.role}`),
        createBadge(healthy ? "healthy" : overview ? "needs attention" : "unreachable", healthy ? "good" : "bad"),
        databases.length > 0 && selector),
      errorOutput, ...content));
}

/**
 * @param {string} message
 * @returns {void}
 */
function showLogin(message) {
  const name = createElement("input", { autocomplete: "username", required: true });
  const password = createElement("input", { type: "password", autocomplete: "current-password", required: true });
  const errorOutput = createErrorOutput();
  errorOutput.textContent = message;
  document.body.replaceChildren(createElement("form", {
    class: "card login",
    submit: createActionListener(errorOutput, () => logIn(name.value, password.value).then(showRoute)),
  }, createBrand(), createElement("label", {}, "Administrator", name), createElement("label", {}, "Password", password),
  errorOutput, createElement("button", { class: "primary" }, "Log in")));
  name.focus();
}

addEventListener("hashchange", showRoute);
void showRoute();
