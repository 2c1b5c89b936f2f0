// Drives the web console through reloads, lost replies, outages and several tabs and nodes.

import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, test } from "node:test";

import { callServer, launchBrowser, origin, password, username, waitUntil } from "./support.js";

const typedText = '{"by": "operator"}';
const pixel = "R0lGODlhAQABAAAAACH5BAEKAAEALAAAAAABAAEAAAICTAEAOw==";
let browser, context, page;

before(async () => {
  browser = await launchBrowser();
  await callServer("PUT", "/archive");
});
beforeEach(async () => {
  context = await browser.newContext({ viewport: { width: 1200, height: 500 }, ignoreHTTPSErrors: true });
  context.setDefaultTimeout(90_000);
  await context.clock.install();
  page = await context.newPage();
  await page.goto(`${origin}/_utils/`);
  await logIn(page);
});
afterEach(async () => {
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await context.close();
});
after(() => browser.close());

async function logIn(target) {
  await target.getByLabel("Administrator").fill(username);
  await target.getByLabel("Password").fill(password);
  await target.getByRole("button", { name: "Log in" }).click();
  await target.getByRole("button", { name: "Log out" }).waitFor();
}

const waitForText = (text, target = page) => target.getByText(text).first().waitFor();
const clickButton = (name) => page.getByRole("button", { name }).last().click();
const getEditor = () => page.getByLabel("Resolved body");
const getHealth = () => page.locator("main > header .badge").innerText();

async function openPage(name, parameters = {}) {
  await page.goto(`${origin}/_utils/#${name}?${new URLSearchParams({ database: "orders", ...parameters })}`);
  await page.getByRole("heading", { level: 1, name: parameters.id ?? name }).waitFor();
}

/** Lets the timers of refreshes and requests expire until check passes. */
function advanceUntil(check) {
  return waitUntil(async () => {
    await page.clock.fastForward(1000);
    await check();
  });
}

async function openConflict(id, bodiesByHash = { a: { by: "a" }, b: { by: "b" }, c: { by: "c" } }) {
  const docs = Object.entries(bodiesByHash).map(([hash, body]) => ({ _id: id, _rev: `1-${hash}`, channels: ["crew"], ...body }));
  await callServer("POST", "/orders/_bulk_docs", { new_edits: false, docs });
  await openPage("document", { id });
}

async function typeMerge(id) {
  await openConflict(id);
  await clickButton("Use this version");
  await getEditor().fill(typedText);
}

test("a typed merge survives other leaves, a declined replacement, a reload and an expired login", async () => {
  await typeMerge("typed");
  await page.locator(".leaf.conflict").last().locator("circle").click();
  await waitForText('"by": "a"');
  assert.equal(await getEditor().inputValue(), typedText);
  page.once("dialog", (dialog) => dialog.dismiss());
  await clickButton("Use this version");
  assert.equal(await getEditor().inputValue(), typedText);
  await page.reload();
  assert.equal(await getEditor().inputValue(), typedText);
  await context.clearCookies();
  await advanceUntil(async () => assert.equal(await page.getByLabel("Password").count(), 1));
  await waitForText("Your login has expired");
  await logIn(page);
  assert.equal(await getEditor().inputValue(), typedText);
  await clickButton("Resolve");
  await waitForText("no conflict");
  assert.equal(await getEditor().isVisible(), false);
  assert.equal((await callServer("GET", "/orders/typed")).by, "operator");
});

test("a resolution whose reply is lost counts as written, also if the browser repeats it", async () => {
  for (const [id, finishRequest] of [["aborted", (route) => route.abort()], ["repeated", (route) => route.continue()]]) {
    await typeMerge(id);
    await page.route("**/_resolve/**", async (route) => {
      await route.fetch();
      await finishRequest(route);
    }, { times: 1 });
    await clickButton("Resolve");
    await waitForText("no conflict");
  }
  await typeMerge("unknown");
  await page.route("**/orders/**", (route) => route.abort());
  await clickButton("Resolve");
  await waitForText("may or may not have been written");
});

test("every page reports a stopped or hung server, and recovers", async () => {
  await openConflict("watched");
  for (const [name, parameters, failRequest] of [
    ["devices", {}, (route) => route.abort()], ["documents", {}, () => {}], ["conflicts", {}, (route) => route.abort()], ["document", { id: "watched" }, () => {}],
  ]) {
    await openPage(name, parameters);
    await page.route("**/api/overview", failRequest);
    await advanceUntil(async () => assert.equal(await getHealth(), "unreachable"));
    await page.unrouteAll();
    await advanceUntil(async () => assert.equal(await getHealth(), "healthy"));
  }
});

test("a refresh updates the times of devices, and keeps focus, search text and scroll position", async () => {
  await openPage("devices");
  await page.getByLabel("Device name").fill("unsent");
  await page.evaluate(() => globalThis.scrollTo(0, 300));
  await page.route("**/api/devices?*", async (route) => {
    const json = await (await route.fetch()).json();
    await route.fulfill({ json: { ...json, time: new Date(Date.parse(json.time) + 100 * 86_400_000) } });
  });
  await advanceUntil(async () => assert.match(await page.locator("tbody time").first().innerText(), /^12\d days ago/));
  const getInteraction = () => page.evaluate(() => [globalThis.document.activeElement.value ?? globalThis.document.activeElement.text, globalThis.scrollY]);
  assert.deepEqual(await getInteraction(), ["unsent", 300]);
  await page.getByRole("link", { name: "Next" }).focus();
  const before = await getInteraction();
  await page.keyboard.press("Enter");
  await waitForText("51–100 of 300");
  assert.deepEqual(await getInteraction(), before);
});

test("devices have the state of their last contact", async () => {
  for (const [state, label, count] of [["day", "Within a day", 210], ["week", "1 to 7 days", 66], ["three_weeks", "1 to 3 weeks", 21], ["stale", "Stale", 3]]) {
    await openPage("devices", { state });
    await waitForText(`1–${Math.min(50, count)} of ${count}`);
    assert.deepEqual([...new Set(await page.locator("tbody .badge").allInnerTexts())], [label]);
  }
});

test("the conflict tile opens a database with conflicts, whose filter ignores surrounding spaces", async () => {
  await openConflict("filtered", { a: { channels: ["crew-9"] }, b: { channels: ["crew-9"] } });
  await openPage("overview", { database: "archive" });
  await page.getByRole("link", { name: "In conflict" }).click();
  await page.getByLabel("Channel").fill("crew-9 ");
  await page.keyboard.press("Enter");
  await page.waitForURL(/channel=crew-9$/);
  await waitUntil(async () => assert.deepEqual(await page.locator("tbody a").allInnerTexts(), ["filtered"]));
});

test("no page scrolls sideways at 320 pixels", async () => {
  await page.setViewportSize({ width: 320, height: 600 });
  await openConflict("narrow");
  await clickButton("Use this version");
  for (const [name, parameters] of [["document", { id: "narrow" }], ["overview"], ["devices"], ["documents"], ["conflicts"]]) {
    await openPage(name, parameters);
    assert.equal(await page.evaluate(() => globalThis.document.documentElement.scrollWidth), 320, name);
  }
});

test("both sides show their photos, and right-to-left keys stay before their values", async () => {
  const createLeaf = (name, value) => ({ "שם": value, _attachments: { [name]: { content_type: "image/gif", data: pixel } } });
  await openConflict("photos", { a: createLeaf("a.gif", "אלף"), b: createLeaf("b.gif", "בית") });
  await page.locator(".previews").scrollIntoViewIfNeeded();
  await waitUntil(async () => assert.deepEqual(await page.locator(".previews img").evaluateAll((images) => images.map((image) => `${image.alt} ${image.naturalWidth}`)), ["b.gif 1", "a.gif 1"]));
  const [key, value] = await page.locator(".left-only bdi").evaluateAll((strings) => strings.map((string) => string.getBoundingClientRect().left));
  assert.ok(key < value, `the key is at ${key} and its value at ${value}`);
});

test("a logout clears every tab of this node, and no other node's", async () => {
  const [sameNode, otherNode] = [await context.newPage(), await context.newPage()];
  await otherNode.goto(`${process.env.DAMAGED_URL}/_utils/`);
  await logIn(otherNode);
  await sameNode.goto(`${origin}/_utils/`);
  await waitForText("hub-south", sameNode);
  await clickButton("Log out");
  await sameNode.getByLabel("Password").waitFor();
  await otherNode.reload();
  await waitForText("hub-damaged", otherNode);
});

test("a logout in another tab keeps a typed merge", async () => {
  await typeMerge("other-tab");
  const otherTab = await context.newPage();
  await otherTab.goto(`${origin}/_utils/`);
  await otherTab.getByRole("button", { name: "Log out" }).click();
  await waitForText("You have logged out in another tab");
  await logIn(page);
  assert.equal(await getEditor().inputValue(), typedText);
});

test("damage and a full disk are shown on every page", async () => {
  await page.route("**/api/overview", async (route) => {
    await route.fulfill({ json: { ...await (await route.fetch()).json(), problems: ["The disk is full, so writes are refused."] } });
  });
  await openPage("conflicts");
  await waitForText("The disk is full");
  assert.equal(await getHealth(), "needs attention");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.goto(`${process.env.DAMAGED_URL}/_utils/#devices`);
  await logIn(page);
  await waitForText("Storage was damaged");
});

test("the console works over TLS behind a path prefix", async () => {
  await openConflict("proxied");
  await context.clearCookies();
  await page.goto(`${process.env.PROXY_URL}/_utils#document?database=orders&id=proxied`);
  await logIn(page);
  await clickButton("Use this version");
  await clickButton("Resolve");
  await waitForText("no conflict");
});
