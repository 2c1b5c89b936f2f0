// Keeps the focus and the scroll positions while a page is replaced.

/**
 * @param {Element} element
 * @returns {string} what identifies a control across renderings, in which its counts may change
 */
function describeControl(element) {
  return `${element.tagName} ${element.getAttribute("aria-label") ?? (element.closest("td") ? element.textContent : element.textContent?.replace(/[\d,]+$/, ""))}`;
}

/**
 * Replaces the children of container, unless they are equal to content.
 * @param {HTMLElement} container
 * @param {Node[]} content
 * @param {boolean} isRefresh keeps search text that was not submitted, and equal content
 * @returns {void}
 */
export function replaceContent(container, content, isRefresh) {
  const previous = container.childNodes;
  if (isRefresh && previous.length === content.length && content.every((node, index) => node.isEqualNode(previous[index]))) return;
  const focused = container.contains(document.activeElement) ? document.activeElement : null;
  const [left, top] = [scrollX, scrollY];
  const listScrollers = () => [...container.querySelectorAll(".scroll")];
  const offsets = listScrollers().map((element) => element.scrollLeft);
  const findSearch = () => container.querySelector("input");
  const search = findSearch();

  container.replaceChildren(...content);

  const nextSearch = findSearch();
  if (search?.type === "search" && nextSearch?.type === "search" && (isRefresh || search.value === nextSearch.value)) {
    nextSearch.value = search.value;
    nextSearch.setSelectionRange(search.selectionStart, search.selectionEnd);
  }
  const successor = focused && [...container.querySelectorAll(focused.tagName)].find((element) => describeControl(element) === describeControl(focused));
  if (successor instanceof HTMLElement || successor instanceof SVGElement) successor.focus({ preventScroll: true });
  for (const [index, element] of listScrollers().entries()) element.scrollLeft = offsets[index] ?? 0;
  scrollTo(left, top);
}
