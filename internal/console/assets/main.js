// The application shell: login, navigation and the page of the current route.

import { fetchOverview, logIn, logOut, RequestError } from "./api.js";
import { renderDevices } from "./devices.js";
import { renderDocument } from "./document.js";
import { createActionListener, createBadge, createElement, createErrorOutput } from "./dom.js";
import { deleteAllDrafts } from "./drafts.js";
import { formatCount } from "./format.js";
import { formatInboxLink } from "./inbox.js";
import { replaceContent } from "./interaction.js";
import { renderConflicts, renderDocuments } from "./lists.js";
import { renderOverview } from "./overview.js";
import { renderQuarantine } from "./quarantine.js";
import { unpinSnapshot } from "./review.js";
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
  ["quarantine", { title: "Quarantine", render: renderQuarantine }],
  ["document", { title: "", render: renderDocument }],
]);

const logouts = new BroadcastChannel(`logout ${location.pathname}`);

// The parts of the shell stay, so that a refresh takes the focus from none of them.
const errorOutput = createErrorOutput();
const navigation = createElement("nav");
const heading = createElement("h1");
const nodeLabel = createElement("span", { class: "muted" });
const health = createElement("span");
/** @type {HTMLSelectElement} */
const selector = createElement("select", { "aria-label": "Database", change: () => openLink(formatLink(getSection(), { database: selector.value })) });
const alerts = createElement("div", { class: "stack", role: "alert" });
const content = createElement("div", { class: "stack" });
const shell = [
  createElement("aside", {}, createBrand(), navigation, createElement("button", {
    click: createActionListener(errorOutput, async () => {
      await logOut().catch((/** @type {unknown} */ cause) => {
        throw new Error(`The logout failed, so you may still be logged in. ${cause instanceof RequestError ? cause.message : "The server did not answer it"}.`, { cause });
      });
      logouts.postMessage(null);
      endSession();
    }),
  }, "Log out")),
  createElement("main", {}, createElement("header", {}, heading, nodeLabel, health, selector), errorOutput, alerts, content),
];

// A response that arrives after a later load has started is discarded.
let loadCount = 0;
let refreshTimer = 0;
// shownLink is the route of content, or "" without content and while it is loaded again.
let shownLink = "";
let shownSubject = "";

/** @returns {string} the page of the navigation that the route belongs to */
function getSection() {
  const { page, parameters } = readRoute();
  if (page !== "document") return page;
  return parameters.inbox ? "conflicts" : "documents";
}

/**
 * Loads the health of the node and the page of the route, and schedules a refresh. A refresh that fails keeps
 * the content. No refresh replaces a document, whose leaves the operator is about to resolve.
 * @param {boolean} [isRefresh]
 * @returns {Promise<void>}
 */
async function showRoute(isRefresh = false) {
  const load = ++loadCount;
  clearTimeout(refreshTimer);
  if (!isRefresh) shownLink = ""; // A refresh that overtakes this load must render the page.
  const route = readRoute();
  if (route.page !== "document") unpinSnapshot();
  /** @type {Overview | undefined} */
  let overview;
  /** @type {Node[] | undefined} */
  let rendered;
  const problems = [];
  try {
    overview = await fetchOverview();
    if (load !== loadCount) return;
    problems.push(...overview.problems);
    const database = route.parameters.database ?? overview.databases[0]?.name ?? "";
    history.replaceState(null, "", formatChangedLink({ database }));
    const page = pages.get(route.page);
    if (!page) throw new Error(`There is no page "${route.page}".`);
    if (!database && route.page !== "overview") throw new Error("This node has no database.");
    if (!isRefresh || route.page !== "document" || shownLink !== location.hash) rendered = await page.render({ overview, database, parameters: route.parameters });
  } catch (error) {
    if (error instanceof RequestError && (error.status === 401 || (error.status === 403 && !overview))) {
      if (load === loadCount) showLogin(error.status === 403 ? "The console is for administrators." : content.isConnected ? "Your login has expired." : "");
      return;
    }
    problems.push(error instanceof Error ? error.message : String(error));
  }
  if (load !== loadCount) return;
  showShell(overview, problems);
  if (rendered || !isRefresh) {
    replaceContent(content, rendered ?? [], isRefresh);
    shownLink = rendered ? location.hash : "";
  }
  const subject = `${route.page}/${route.parameters.id}`;
  if (subject !== shownSubject) scrollTo(0, 0);
  shownSubject = subject;
  refreshTimer = window.setTimeout(refreshIfVisible, refreshMilliseconds);
}

/** @returns {void} */
function refreshIfVisible() {
  if (!document.hidden && content.isConnected) void showRoute(true);
}

/** @returns {HTMLElement} */
function createBrand() {
  return createElement("div", { class: "brand" }, createElement("img", { src: "logo.svg", alt: "" }), "Coppice");
}

/**
 * @param {Overview | undefined} overview absent if the server did not answer
 * @param {string[]} problems
 * @returns {void}
 */
function showShell(overview, problems) {
  if (!content.isConnected) document.body.replaceChildren(...shell);
  const { page, parameters } = readRoute();
  const summary = overview?.databases.find((entry) => entry.name === parameters.database);
  const counts = new Map([["conflicts", summary?.conflict_count], ["quarantine", summary?.pending_record_count]]);
  replaceContent(navigation, [...pages].filter(([, { title }]) => title).map(([name, { title }]) =>
    createElement("a", { href: name === "conflicts" ? formatInboxLink() : formatLink(name), "aria-current": name === getSection() && "page" },
      title, counts.get(name) ? createElement("span", {}, formatCount(counts.get(name) ?? 0)) : null)), true);
  if (overview) {
    nodeLabel.textContent = `${overview.name} · ${overview.role}`;
    replaceContent(selector, overview.databases.map(({ name }) => createElement("option", {}, name)), true);
  }
  selector.value = parameters.database ?? "";
  selector.hidden = selector.length === 0;
  const healthy = overview?.problems.length === 0 && !overview.tasks.some((task) => task.error);
  health.replaceChildren(createBadge(healthy ? "healthy" : overview ? "needs attention" : "unreachable", healthy ? "good" : "bad"));
  replaceContent(alerts, problems.map((problem) => createElement("p", { class: "alert" }, problem)), true);
  heading.textContent = pages.get(page)?.title || parameters.id || "Coppice";
  document.title = `${heading.textContent} · ${overview?.name ?? "Coppice"}`;
}

/** @returns {void} unlike an expired login, a logout leaves no draft */
function endSession() {
  deleteAllDrafts();
  unpinSnapshot();
  showLogin("");
}

/**
 * @param {string} message
 * @returns {void}
 */
function showLogin(message) {
  loadCount++;
  clearTimeout(refreshTimer);
  content.replaceChildren();
  errorOutput.textContent = "";
  document.title = "Coppice";
  const name = createElement("input", { autocomplete: "username", required: true });
  const password = createElement("input", { type: "password", autocomplete: "current-password", required: true });
  const failure = createErrorOutput();
  failure.textContent = message;
  document.body.replaceChildren(createElement("form", {
    class: "card login",
    submit: createActionListener(failure, () => logIn(name.value, password.value).then(() => showRoute())),
  }, createBrand(), createElement("label", {}, "Administrator", name), createElement("label", {}, "Password", password),
  failure, createElement("button", { class: "primary" }, "Log in")));
  name.focus();
}

// Nobody has chosen to discard this tab's drafts, so they stay as after an expired login.
logouts.addEventListener("message", () => showLogin("You have logged out in another tab. Text that you typed here is kept until this tab is closed."));
addEventListener("hashchange", () => showRoute());
document.addEventListener("visibilitychange", refreshIfVisible);
void showRoute();
