// Drives the web console against the data that console_test.go stores.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";

import { alignLines } from "../../../internal/console/assets/diff.js";
import { extractBody } from "../../../internal/console/assets/json.js";
import { callServer, launchBrowser, origin, password, username, waitUntil } from "./support.js";

let browser, page;
const browserErrors = [];

before(async () => {
  browser = await launchBrowser();
  page = await browser.newPage({ viewport: { width: 1360, height: 690 } });
  page.on("pageerror", (error) => browserErrors.push(error.message));
  page.on("console", (message) => {
    if (message.type() === "error" && !message.text().startsWith("Failed to load resource")) browserErrors.push(message.text());
  });
  page.on("request", (request) => {
    if (!request.url().startsWith(`${origin}/`)) browserErrors.push(`request to ${request.url()}`);
  });
});
afterEach(() => assert.deepEqual(browserErrors.splice(0), []));
after(() => browser.close());

async function saveScreenshot(name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`), fullPage: true });
}

const waitForText = (text) => page.getByText(text).first().waitFor();
const waitForCount = (selector, count) => waitUntil(async () => assert.equal(await page.locator(selector).count(), count));
const clickLink = (name) => page.getByRole("link", { name }).first().click();
const clickButton = (name) => page.getByRole("button", { name }).last().click();

async function submitSearch(label, text) {
  await page.getByLabel(label).fill(text);
  await page.keyboard.press("Enter");
}

async function openDocument(id) {
  await page.goto(`${origin}/_utils/#document?${new URLSearchParams({ database: "work-orders", id })}`);
  await page.getByRole("heading", { name: id, exact: true }).waitFor();
}

function formatPath(id) {
  return `/work-orders/${encodeURIComponent(id)}`;
}

async function writeLeaves(id, bodiesByHash) {
  for (const [hash, body] of Object.entries(bodiesByHash)) {
    await callServer("PUT", `${formatPath(id)}?new_edits=false`, { _rev: `1-${hash}`, ...body });
  }
}

test("extractBody keeps number text, key order and nested members", () => {
  const body = extractBody('{"_id":"a","_rev":"1-a","2":12345678901234567890,"1":{"_id":"x,\\n  \\"","e":[]},"f":1.50}\n');
  assert.equal(body.replaceAll(/\n */g, ""), '{"2": 12345678901234567890,"1": {"_id": "x,\\n  \\"","e": []},"f": 1.50}');
  assert.equal(extractBody('{"_id":"a","_rev":"1-a"}'), "{}");
});

test("alignLines keeps every line and marks only the differences", () => {
  const rows = alignLines([..."abcdef"], [..."axcefg"]).map((row) => `${row.left ?? "_"}${row.changed ? "!" : "="}${row.right ?? "_"}`);
  assert.deepEqual(rows, ["a=a", "b!x", "c=c", "d!_", "e=e", "f=f", "_!g"]);
  const left = Array.from({ length: 100_000 }, (_, index) => String(index));
  assert.equal(alignLines(left, left.with(5, "x").with(99_000, "y")).filter((row) => row.changed).length, 2);
});

test("alignLines finds a longest common subsequence, also among thousands of repeated lines", () => {
  const left = Array.from({ length: 5000 }, (_, index) => String(index % 7));
  assert.equal(alignLines(left, left.toSpliced(4990, 1).with(2500, "x").toSpliced(10, 0, "y")).filter((row) => row.changed).length, 3);
  const listLines = (/** @type {number} */ number) => [...number.toString(3).slice(1)];
  const countCommon = (a, b) => !a.length || !b.length ? 0 : a[0] === b[0] ? 1 + countCommon(a.slice(1), b.slice(1)) : Math.max(countCommon(a.slice(1), b), countCommon(a, b.slice(1)));
  for (let pair = 0; pair < 40_000; pair++) {
    const [a, b] = [listLines(pair % 200), listLines(Math.floor(pair / 200))];
    const rows = alignLines(a, b);
    assert.deepEqual([rows.flatMap((row) => row.left ?? []), rows.flatMap((row) => row.right ?? []), rows.filter((row) => !row.changed).length], [a, b, countCommon(a, b)]);
  }
});

test("data needs a login", async () => {
  for (const path of ["overview", "devices?database=work-orders"]) assert.equal((await fetch(`${origin}/_utils/api/${path}`)).status, 401);
  await page.goto(`${origin}/_utils`);
  await page.getByLabel("Administrator").fill(username);
  await page.getByLabel("Password").fill("incorrect");
  await clickButton("Log in");
  await waitForText("unauthorized");
  await saveScreenshot("login");
  await page.getByLabel("Password").fill(password);
  await clickButton("Log in");
  await waitForText("hub-north · hub");
});

test("the overview shows latency and the fleet", async () => {
  await waitForText("40,001");
  assert.match(await page.locator(".series.p99").getAttribute("d"), /^M[\d.]+ [\d.]+/);
  await saveScreenshot("overview");
});

test("40,000 devices are paged, filtered and searched", async () => {
  await clickLink("Stale devices");
  await waitForText("1–50 of 400");
  await saveScreenshot("devices");
  await clickLink("Next");
  await waitForText("51–100 of 400");
  await waitForCount("tbody tr", 50);
  await clickLink("All");
  await waitForText("1–50 of 40,001");
  await submitSearch("Device name", "LIVE");
  await waitForText("1–1 of 1");
  assert.match(await page.locator("tbody").innerText(), /tablet-live\s+tablet\s+\d\S+\s+Connected/);
});

test("documents and conflicts are paged and filtered", async () => {
  await clickLink("Documents");
  await submitSearch("Id prefix", "conflict-");
  await waitForText("conflict-049");
  await clickLink("Next");
  await waitForCount("tbody tr", 10);
  await clickLink("Conflicts");
  await waitForText("62 in the database");
  await saveScreenshot("conflicts");
  await clickLink("Next");
  await waitForCount("tbody tr", 12);
  await submitSearch("Channel", "crew-7");
  await waitForCount("tbody tr", 3);
});

test("a conflict across a pruned gap is drawn, compared and resolved", async () => {
  await openDocument("WO-48213");
  await waitForText(/1–\d+ pruned/);
  await waitForCount(".leaf", 4);
  assert.match((await page.locator(".right-only").allInnerTexts()).join(), /Seat is pitted/);
  await saveScreenshot("console");
  await clickButton("Use this version");
  const editor = page.getByLabel("Resolved body");
  await editor.fill((await editor.inputValue()).replace("{", '{"serial": 12345678901234567890123,'));
  await saveScreenshot("resolve");
  await clickButton("Resolve");
  await waitForText("no conflict");
  await waitForText('"serial": 12345678901234567890123');
  const stored = await callServer("GET", `${formatPath("WO-48213")}?conflicts=true`);
  assert.deepEqual([stored.status, stored._conflicts], ["failed", undefined]);
});

test("an edit against a delete is listed, and either side resolves it", async () => {
  for (const [id, button, result] of [["cancelled-1", "Keep the edit", "no conflict"], ["cancelled-2", "Delete again", "deleted"]]) {
    for (const [hash, members] of [["d", { _deleted: true }], ["e", { channels: ["cancelled"] }]]) {
      await callServer("POST", formatPath("_bulk_docs"), { new_edits: false, docs: [{ _id: id, _revisions: { start: 2, ids: [hash, "r"] }, ...members }] });
    }
    await clickLink("Conflicts");
    await submitSearch("Channel", "cancelled");
    await waitForText("edit against delete");
    await clickLink(id);
    await waitForText("Edited and deleted");
    await saveScreenshot("delete-conflict");
    await clickButton(button);
    await page.locator("header .badge", { hasText: result }).waitFor();
  }
});

test("a resolution is refused if its body is invalid or a leaf has appeared", async () => {
  await writeLeaves("contended", { a: { by: "a" }, b: { by: "b" } });
  await openDocument("contended");
  await clickButton("Use this version");
  await page.getByLabel("Resolved body").fill("[]");
  await clickButton("Resolve");
  await waitForText("must be a JSON object");
  await writeLeaves("contended", { c: { by: "c" } });
  await page.getByLabel("Resolved body").fill('{"by": "operator"}');
  await clickButton("Resolve");
  await waitForText("nothing was written");
  assert.equal(await page.getByLabel("Resolved body").inputValue(), '{"by": "operator"}');
  assert.equal((await callServer("GET", `${formatPath("contended")}?conflicts=true`))._conflicts.length, 2);
});

test("2,000 branches are paged and resolved", async () => {
  await openDocument("wide");
  await waitForText("2,000 live leaves");
  await saveScreenshot("wide");
  await clickLink("Last");
  await waitForText("1,993–1,999 of 1,999");
  await clickButton("Use this version");
  await clickButton("Resolve");
  await waitForText("no conflict");
  assert.equal((await callServer("GET", `${formatPath("wide")}?deleted_conflicts=true`))._deleted_conflicts.length, 1999);
});

test("markup in ids, bodies and attachment names stays text, and a resolution keeps attachments", async () => {
  const markup = '<b id="injected">a/b?c#d&e</b>';
  await writeLeaves(markup, { a: { note: markup, _attachments: { [markup]: { content_type: "text/html", data: btoa(markup) } } }, b: {} });
  await openDocument(markup);
  await clickButton("Use this version");
  await clickButton("Resolve");
  await waitForText("no conflict");
  assert.equal(await page.locator("#injected").count(), 0);
  const link = await page.getByRole("link", { name: markup }).evaluate((element) => element.href);
  assert.equal(await (await page.request.get(link)).text(), markup);
  await page.emulateMedia({ colorScheme: "dark" });
  await saveScreenshot("dark");
});

test("a resolution keeps the photos of every leaf unless that is turned off", async () => {
  const createLeaf = (/** @type {string} */ content) => ({ _attachments: { "pump.jpg": { data: btoa(content) } } });
  for (const keepsAll of [true, false]) {
    const id = `photos-${keepsAll}`;
    await writeLeaves(id, { a: createLeaf("x"), b: createLeaf("y") });
    await openDocument(id);
    await clickButton("Use this version");
    if (!keepsAll) await page.getByLabel("Keep the attachments of every leaf").uncheck();
    await clickButton("Resolve");
    await waitForText("no conflict");
    assert.equal(Object.keys((await callServer("GET", formatPath(id)))._attachments).length, keepsAll ? 2 : 1);
  }
});

test("pending records are listed, inspected, released and discarded", async () => {
  const { credentials: [{ token }] } = await callServer("POST", "/_credentials",
    { credentials: [{ name: "tablet-mistyped", grants: { "work-orders": { read: ["crew-1"], write: ["crew-1"] } } }] });
  const ids = ["<b>moved</b>", "released", "discarded"];
  for (const id of ids) {
    await writeLeaves(id, { a: { channels: ["crew-1"] } });
    const response = await fetch(`${origin}${formatPath(id)}?new_edits=false`, {
      method: "PUT",
      headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
      body: '{"_revisions":{"start":2,"ids":["b","a"]},"channels":["crew-2"],"serial":12345678901234567890,"_attachments":{"photo":{"content_type":"text/plain","data":"cGl4ZWxz"}}}',
    });
    assert.equal(response.status, 403);
  }
  await clickLink("Quarantine");
  await saveScreenshot("quarantine");
  for (const [index, [action, expectedState]] of [["Release and move", "2-b crew-2"], ["Release", "2-b crew-1"], ["Discard", "1-a crew-1"]].entries()) {
    await waitForText(`${ids.length - index} in all`);
    await clickLink(ids[index]);
    await waitForText("12345678901234567890");
    await saveScreenshot("pending-record");
    assert.equal(await page.getByRole("link", { name: "photo" }).evaluate(async (link) => (await fetch(link.href, { headers: { "Coppice-Console": "1" } })).text()), "pixels");
    await page.getByRole("button", { name: action, exact: true }).click();
    await page.getByRole("dialog").getByRole("button", { name: action }).click();
    await waitForText(`${ids.length - index - 1} in all`);
    const tree = await callServer("GET", `/work-orders/_tree/${encodeURIComponent(ids[index])}`);
    assert.equal(`${tree.winner} ${tree.channels}`, expectedState);
  }
});

test("logging out returns to the login form", async () => {
  await clickButton("Log out");
  await page.getByLabel("Password").waitFor();
  assert.equal((await page.request.get(`${origin}/_utils/api/overview`)).status(), 401);
});
