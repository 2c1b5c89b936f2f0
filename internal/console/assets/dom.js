// Element builders. Strings always become text nodes, so data is never parsed as markup.

/** @typedef {Node | string | false | null | undefined} Child */
/** @typedef {Record<string, string | number | boolean | undefined | ((event: Event) => unknown)>} Attributes */

/**
 * @template {Element} E
 * @param {E} element
 * @param {Attributes} attributes a function is the listener of the event of that name
 * @param {Child[]} children
 * @returns {E}
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else if (value !== undefined && value !== false) element.setAttribute(name, value === true ? "" : String(value));
  }
  for (const child of children) if (child) element.append(child);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tag
 * @param {Attributes} [attributes]
 * @param {...Child} children
 * @returns {HTMLElementTagNameMap[K]}
 */
export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Attributes} [attributes]
 * @param {...Child} children
 * @returns {SVGElement}
 */
export function createShape(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * @param {Child} title
 * @param {Child} actions shown at the right of the title
 * @param {...Child} children
 * @returns {HTMLElement}
 */
export function createCard(title, actions, ...children) {
  const header = createElement("header", {}, createElement("h2", {}, title), actions);
  return createElement("section", { class: "card" }, header, ...children);
}

/**
 * @param {string[]} headings one that starts with "#" is a right-aligned column of numbers
 * @param {Child[][]} rows
 * @param {string} emptyText
 * @returns {HTMLElement}
 */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createElement("p", { class: "empty" }, emptyText);
  const classes = headings.map((heading) => (heading.startsWith("#") ? "number" : undefined));
  const head = headings.map((heading, index) => createElement("th", { class: classes[index] }, heading.replace(/^#/, "")));
  const body = rows.map((cells) =>
    createElement("tr", {}, ...cells.map((cell, index) => createElement("td", { class: classes[index] }, cell))));
  return createElement("div", { class: "scroll" },
    createElement("table", {}, createElement("thead", {}, createElement("tr", {}, ...head)), createElement("tbody", {}, ...body)));
}

/**
 * @param {string} text
 * @param {"good" | "warning" | "bad" | "neutral"} tone
 * @returns {HTMLElement}
 */
export function createBadge(text, tone) {
  return createElement("span", { class: `badge ${tone}` }, text);
}

/**
 * @param {string} text
 * @param {Record<string, string | undefined>} targets label to link; a label without one is disabled
 * @returns {HTMLElement}
 */
export function createPager(text, targets) {
  return createElement("footer", {}, createElement("span", { class: "muted" }, text),
    ...Object.entries(targets).map(([label, href]) => createElement("a", { class: "button", href, tabindex: href ? undefined : -1 }, label)));
}

/**
 * @param {string} label
 * @param {string} value
 * @param {(value: string) => string} formatTarget returns the link to follow on submission
 * @returns {HTMLElement}
 */
export function createSearch(label, value, formatTarget) {
  const input = createElement("input", { type: "search", placeholder: label, "aria-label": label, value });
  return createElement("form", {
    submit: (event) => {
      event.preventDefault();
      location.hash = formatTarget(input.value);
    },
  }, input);
}

/**
 * Returns a listener that runs action once at a time and shows its error in output.
 * @param {HTMLElement} output
 * @param {() => Promise<unknown>} action
 * @returns {(event: Event) => Promise<void>}
 */
export function createActionListener(output, action) {
  let running = false;
  return async (event) => {
    event.preventDefault();
    if (running) return;
    running = true;
    output.textContent = "";
    try {
      await action();
    } catch (error) {
      output.textContent = error instanceof Error ? error.message : String(error);
    } finally {
      running = false;
    }
  };
}

/** @returns {HTMLElement} an element for createActionListener, hidden while empty */
export function createErrorOutput() {
  return createElement("p", { class: "alert", role: "alert" });
}

/**
 * Shows a modal question. Leaving the page cancels it.
 * @param {string} text
 * @param {string[]} answers the last is the default
 * @param {Child} [details] shown below text
 * @returns {Promise<number | undefined>} the index of the answer, or undefined if the question is cancelled
 */
export function askQuestion(text, answers, details) {
  return new Promise((resolve) => {
    const buttons = answers.map((answer, index) => {
      const isDefault = index === answers.length - 1;
      return createElement("button", { value: index, class: isDefault && "primary", autofocus: isDefault }, answer);
    });
    /** @type {HTMLDialogElement} */
    const dialog = createElement("dialog", {
      class: "card",
      close: () => {
        dialog.remove();
        resolve(dialog.returnValue ? Number(dialog.returnValue) : undefined);
      },
    }, createElement("form", { method: "dialog", class: "resolution" }, createElement("p", {}, text), details,
      createElement("footer", {}, createElement("button", { value: "" }, "Cancel"), ...buttons)));
    addEventListener("hashchange", () => dialog.close(""), { once: true });
    document.body.append(dialog);
    dialog.showModal();
  });
}

/**
 * Isolates each non-ASCII string of JSON text, so that right-to-left text cannot reorder the tokens around it.
 * @param {string} text
 * @returns {Child}
 */
export function isolateStrings(text) {
  const isASCII = (/** @type {string} */ part) => /^[\n -~]*$/.test(part);
  if (isASCII(text)) return text;
  const fragment = document.createDocumentFragment();
  for (const part of text.split(/("[^"\\]*(?:\\.[^"\\]*)*")/)) fragment.append(isASCII(part) ? part : createElement("bdi", {}, part));
  fragment.normalize();
  return fragment;
}
