// Resolves conflicts in the web console while the document changes.

import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, test } from "node:test";

import { callServer, launchBrowser, origin, password, username, waitUntil } from "./support.js";

const typedText = '{"by": "operator"}';
let browser, page;

before(async () => {
  browser = await launchBrowser();
  await callServer("PUT", "/orders");
});
beforeEach(async () => {
  page = await browser.newPage();
  page.setDefaultTimeout(90_000);
  await page.goto(`${origin}/_utils/`);
  await page.getByLabel("Administrator").fill(username);
  await page.getByLabel("Password").fill(password);
  await clickButton("Log in");
  await page.getByRole("button", { name: "Log out" }).waitFor();
});
afterEach(() => page.close());
after(() => browser.close());

const waitForText = (text) => page.getByText(text).first().waitFor();
const clickButton = (name) => page.getByRole("button", { name }).last().click();
const getEditor = () => page.getByLabel("Resolved body");
const readTree = (id) => callServer("GET", `/orders/_tree/${id}`);
const createPhoto = (content) => ({ content_type: "image/gif", data: btoa(content) });

/** Stores a revision. hashes is its path, newest first, without the root 1-r. */
function writeRevision(id, hashes, members = {}) {
  const document = { _id: id, _revisions: { start: hashes.length + 1, ids: [...hashes, "r"] }, channels: ["crew-1"], by: hashes[0], ...members };
  return callServer("POST", "/orders/_bulk_docs", { new_edits: false, docs: [document] });
}

async function writeLeaves(id, hashes) {
  for (const hash of hashes) await writeRevision(id, [hash]);
}

async function writeDeleteConflict(id) {
  await writeRevision(id, ["e"]);
  await writeRevision(id, ["d"], { _deleted: true });
}

async function openPage(name, parameters) {
  await page.goto(`${origin}/_utils/#${name}?${new URLSearchParams({ database: "orders", ...parameters })}`);
  await page.getByRole("heading", { level: 1, name: parameters.id ?? name }).waitFor();
}

async function typeMerge(id, text = typedText) {
  await openPage("document", { id });
  await clickButton("Use this version");
  await getEditor().fill(text);
}

async function expectRefusal(id, button) {
  const expected = await readTree(id);
  await clickButton(button);
  await waitForText("nothing was written");
  assert.deepEqual(await readTree(id), expected);
}

async function acceptChanges() {
  await clickButton("Accept changes");
  await page.getByRole("button", { name: "Accept changes" }).waitFor({ state: "detached" });
}

test("an edit that arrives while other leaves are viewed must be accepted, and so must the next", async () => {
  await writeLeaves("viewed", ["a", "b", "c"]);
  await openPage("document", { id: "viewed" });
  await writeRevision("viewed", ["b2", "b"]);
  await page.locator(".leaf.conflict").last().locator("circle").click();
  await page.getByRole("listitem").getByRole("link", { name: "3-b2" }).waitFor();
  await clickButton("Use this version");
  await expectRefusal("viewed", "Resolve");

  await writeRevision("viewed", ["c2", "c"]);
  await clickButton("Accept changes");
  await waitForText('"b2" in the new edit 3-b2');
  await clickButton("Keep my value");
  await page.getByRole("listitem").getByRole("link", { name: "3-c2" }).waitFor();
  await expectRefusal("viewed", "Resolve");
  await clickButton("Accept changes");
  await waitForText('"c2" in the new edit 3-c2');
  await clickButton("Keep my value");
  await page.getByRole("button", { name: "Accept changes" }).waitFor({ state: "detached" });
  await clickButton("Resolve");
  await waitForText("no conflict");
});

test("a deletion that arrives during a merge is not overridden unseen, also after a reload", async () => {
  await writeDeleteConflict("deleted");
  await writeRevision("deleted", ["f"]);
  await typeMerge("deleted");
  await writeRevision("deleted", ["g"], { _deleted: true });
  await expectRefusal("deleted", "Resolve");
  await page.reload();
  await waitForText("New deletion");
  await expectRefusal("deleted", "Resolve");
  await acceptChanges();
  await waitForText("overrides the deletion");
  await clickButton("Resolve");
  await waitForText("no conflict");
});

test("a deletion against two edits can be repeated", async () => {
  await writeDeleteConflict("repeated");
  await writeRevision("repeated", ["f"]);
  await openPage("document", { id: "repeated" });
  await clickButton("Delete again");
  await page.locator("header .badge", { hasText: "deleted" }).waitFor();
  assert.ok((await readTree("repeated")).leaves.every((leaf) => leaf.deleted));
});

test("a resolution asks before it changes the holder", async () => {
  for (const [id, answer, expected] of [["left", "Leave with crew-2", "crew-2"], ["moved", "Move to crew-1", "crew-1"]]) {
    await writeRevision(id, []);
    await callServer("PUT", `/orders/${id}`, { _rev: "1-r", channels: ["crew-2"] });
    await writeRevision(id, ["o2", "o1"]);
    await openPage("document", { id });
    await waitForText("Held by crew-2");
    await page.getByRole("button", { name: "Use this version" }).first().click();
    await clickButton("Resolve");
    await clickButton("Cancel");
    await page.getByRole("dialog").waitFor({ state: "detached" });
    assert.equal((await callServer("GET", `/orders/${id}?conflicts=true`))._conflicts.length, 1);
    await clickButton("Resolve");
    await clickButton(answer);
    await waitForText("no conflict");
    assert.deepEqual([(await readTree(id)).channels, (await callServer("GET", `/orders/${id}`)).by], [[expected], "o2"]);
  }
});

test("keeping an edit against a deletion asks before it changes the holder", async () => {
  await writeRevision("cancelled", []);
  const { rev } = await callServer("PUT", "/orders/cancelled", { _rev: "1-r", channels: ["crew-2"] });
  await writeRevision("cancelled", ["o1"]);
  await callServer("DELETE", `/orders/cancelled?rev=${rev}`);
  await openPage("document", { id: "cancelled" });
  await clickButton("Keep the edit");
  await clickButton("Leave with crew-2");
  await waitForText("no conflict");
  assert.deepEqual((await readTree("cancelled")).channels, ["crew-2"]);
});

test("a body without channels keeps the holder", async () => {
  await writeLeaves("unassigned", ["a", "b"]);
  await typeMerge("unassigned");
  await clickButton("Resolve");
  await waitForText("no conflict");
  assert.deepEqual((await readTree("unassigned")).channels, ["crew-1"]);
});

test("a refusal after an edit of the kept leaf is reported as one", async () => {
  const addPhoto = { by: "e", _attachments: { "pump.gif": createPhoto("new") } };
  for (const [id, members] of [["photo", addPhoto], ["text", { by: "other" }]]) {
    await writeLeaves(id, ["e", "f"]);
    await openPage("document", { id });
    await clickButton("Use this version");
    await writeRevision(id, ["e2", "e"], members);
    await expectRefusal(id, "Resolve");
  }
  await writeDeleteConflict("kept");
  await openPage("document", { id: "kept" });
  await writeRevision("kept", ["e2", "e"], addPhoto);
  await expectRefusal("kept", "Keep the edit");
});

test("a photo that is retaken during a merge keeps its name", async () => {
  await writeRevision("retaken", ["a"], { _attachments: { "pump.gif": createPhoto("old") } });
  await writeRevision("retaken", ["b"]);
  await openPage("document", { id: "retaken" });
  await clickButton("Use this version");
  await getEditor().fill((await getEditor().inputValue()).replace("{", '{"serial": 12345678901234567890123,'));
  await writeRevision("retaken", ["a2", "a"], { _attachments: { "pump.gif": createPhoto("new") } });
  await page.reload();
  await acceptChanges();
  await clickButton("Resolve");
  await waitForText("no conflict");
  await waitForText('"serial": 12345678901234567890123');
  const { _attachments: attachments } = await callServer("GET", "/orders/retaken?attachments=true");
  assert.deepEqual(Object.entries(attachments).map(([name, { data }]) => [name, atob(data)]), [["pump.gif", "new"]]);
});

test("Discard asks before it erases typed text, and a duplicate member is named", async () => {
  await writeLeaves("discarded", ["a", "b"]);
  const text = '{"a": {"by": 1}, "by": [{"n": 1}, {"n": 2}], "b\\u0079": 3}';
  await typeMerge("discarded", text);
  await clickButton("Resolve");
  await waitForText('The member "b\\u0079" occurs twice');
  page.once("dialog", (dialog) => dialog.dismiss());
  await clickButton("Discard");
  assert.deepEqual([await getEditor().isVisible(), await getEditor().inputValue()], [true, text]);
  page.once("dialog", (dialog) => dialog.accept());
  await clickButton("Discard");
  assert.equal(await getEditor().isVisible(), false);
});

test("a body is sent without its indentation", async () => {
  await writeLeaves("indented", ["a", "b"]);
  await typeMerge("indented", '{\n  "channels": ["crew-1"],\n  "text": "a  b"\n}');
  const request = page.waitForRequest("**/_resolve/**");
  await clickButton("Resolve");
  assert.match((await request).postData(), /"doc":\{"channels":\["crew-1"\],"text":"a {2}b"\}\}$/);
  await waitForText("no conflict");
});

test("the comparison shows every photo", async () => {
  await writeRevision("album", ["a"], { _attachments: Object.fromEntries(Array.from({ length: 15 }, (_, index) => [`${index}.gif`, createPhoto(String(index))])) });
  await writeRevision("album", ["b"]);
  await openPage("document", { id: "album" });
  assert.equal(await page.locator(".previews img").count(), 15);
});

test("an emptied page of conflicts gives way to the first, and an invalid filter keeps the search box", async () => {
  for (const hash of ["a", "b"]) await writeRevision("listed", [hash], { channels: ["crew-8"] });
  await openPage("conflicts", { channel: "crew-8", after: "listed" });
  await waitUntil(async () => assert.deepEqual(await page.locator("tbody a").allInnerTexts(), ["listed"]));
  await page.getByLabel("Channel").fill("crew-1,crew-2");
  await page.keyboard.press("Enter");
  await waitForText("expected one channel");
  assert.equal(await page.getByLabel("Channel").inputValue(), "crew-1,crew-2");
});

test("a failed logout is reported as one", async () => {
  await page.route("**/_session?", (route) => route.abort());
  await clickButton("Log out");
  await waitForText("The logout failed");
});

test("attachments whose names a browser cannot request do not block the resolution", async () => {
  await writeRevision("dots", ["a"], { _attachments: { ".": createPhoto("a") } });
  await writeRevision("dots", ["b"], { _attachments: { "..": createPhoto("b") } });
  await typeMerge("dots", '{"channels": ["crew-1"]}');
  await clickButton("Resolve");
  await waitForText("no conflict");
  assert.deepEqual(Object.keys((await callServer("GET", "/orders/dots"))._attachments).sort(), [".", ".."]);
  await page.getByRole("cell", { name: "..", exact: true }).waitFor();
});

test("an unedited draft does not overwrite the successor of a pruned leaf", async () => {
  await writeLeaves("pruned", ["a", "b"]);
  await openPage("document", { id: "pruned" });
  await clickButton("Use this version");
  const hashes = Array.from({ length: 1001 }, (_, index) => `n${1001 - index}`);
  await writeRevision("pruned", [...hashes, "a"]);
  await page.reload();
  await acceptChanges();
  await waitForText("Compare");
  assert.equal(await getEditor().isVisible(), false);
});

async function editChosenVersion(id, editBody) {
  await openPage("document", { id, revision: "2-a" });
  await clickButton("Use this version");
  const body = JSON.parse(await getEditor().inputValue());
  editBody(body);
  await getEditor().fill(JSON.stringify(body));
}

async function resolveAndRead(id) {
  await page.getByRole("button", { name: "Accept changes" }).waitFor({ state: "detached" });
  await clickButton("Resolve");
  await waitForText("no conflict");
  return callServer("GET", `/orders/${id}`);
}

test("a typed merge takes over the members that the operator did not change, and asks about the others", async () => {
  await writeRevision("rebased", ["a"], { meter: 0, removed: 1, due: "may", notes: [], site: { city: "Ely", gate: 1 } });
  await writeRevision("rebased", ["b"]);
  await editChosenVersion("rebased", (body) => Object.assign(body, { due: "june", notes: ["typed"], site: { city: "Ely", gate: 2 } }));
  await writeRevision("rebased", ["a2", "a"], { meter: 4711, due: "july", notes: ["arrived"], site: { city: "York", gate: 1 } });
  await expectRefusal("rebased", "Resolve");
  await page.reload();
  const typed = await getEditor().inputValue();
  await clickButton("Accept changes");
  await clickButton("Cancel");
  await waitForText("The changes were not accepted");
  assert.equal(await getEditor().inputValue(), typed);
  await expectRefusal("rebased", "Resolve");

  await clickButton("Accept changes");
  await waitForText('due is "june" in your text, and "july" in the new edit');
  await clickButton("Keep my value");
  await waitForText("The member notes");
  await clickButton("Take the new value");
  const { meter, removed, due, notes, site, by } = await resolveAndRead("rebased");
  assert.deepEqual({ meter, removed, due, notes, site, by },
    { meter: 4711, removed: undefined, due: "june", notes: ["arrived"], site: { city: "York", gate: 2 }, by: "a2" });
});

test("a typed merge asks about the changes of a leaf whose ancestry is pruned", async () => {
  await writeLeaves("unrelated", ["a", "b"]);
  await editChosenVersion("unrelated", (body) => Object.assign(body, { due: "june" }));
  await writeRevision("unrelated", [...Array.from({ length: 1001 }, (_, index) => `n${1001 - index}`), "a"]);
  await page.reload();
  await clickButton("Accept changes");
  await clickButton("Take the new value");
  const { by, due } = await resolveAndRead("unrelated");
  assert.deepEqual([by, due], ["n1001", "june"]);
});

test("accepting the deletion of the chosen leaf keeps a photo that the text lists", async () => {
  for (const hash of ["a", "b"]) await writeRevision("listed-photo", [hash], { _attachments: { "pump.gif": createPhoto("pump") } });
  await writeRevision("listed-photo", ["c"]);
  await editChosenVersion("listed-photo", (body) => Object.assign(body, { due: "june" }));
  await page.getByRole("checkbox").uncheck();
  await writeRevision("listed-photo", ["a2", "a"], { _deleted: true });
  await page.reload();
  await clickButton("Accept changes");
  const { by, _attachments: attachments } = await resolveAndRead("listed-photo");
  assert.deepEqual([by, Object.keys(attachments)], ["a", ["pump.gif"]]);
});

test("leaving the page cancels the question about the holder", async () => {
  await writeLeaves("abandoned", ["a", "b"]);
  await typeMerge("abandoned", '{"channels": ["crew-2"]}');
  const expected = await readTree("abandoned");
  await clickButton("Resolve");
  await page.getByRole("dialog").waitFor();
  await page.goBack();
  await page.getByRole("dialog").waitFor({ state: "detached" });
  assert.deepEqual(await readTree("abandoned"), expected);
});

/** Clicks "Accept changes" after a reload, and gives the answers, which are pairs of a question's text and a button. */
async function acceptWithAnswers(answers) {
  await page.reload();
  await clickButton("Accept changes");
  for (const [question, button] of answers) {
    await page.getByRole("dialog").getByText(question).waitFor();
    await clickButton(button);
  }
}

/** Holds the requests that match pattern until the returned function is called. */
async function holdRequests(pattern) {
  let release;
  const released = new Promise((resolve) => { release = resolve; });
  await page.route(pattern, (route) => released.then(() => route.continue()));
  return release;
}

const takeMeter = ["The member meter is absent in your text, and 4711", "Take the new value"];
const prunedPath = [...Array.from({ length: 1001 }, (_, index) => `n${1001 - index}`), "a"];
const meterEdit = { by: "b", meter: 4711 };

for (const [name, arrivals, answers, expectedGate] of [
  ["a new branch", [[["c"], { by: "a", meter: 4711 }]], [["The member due", "Keep my value"], takeMeter]],
  ["a successor of the other leaf", [[["b2", "b"], meterEdit]], [takeMeter]],
  ["successors of both leaves", [[["a2", "a"], { by: "a", gate: 7 }], [["b2", "b"], meterEdit]], [takeMeter], 7],
  ["two successors of the chosen leaf", [[["a3", "a"], { by: "a", gate: 7 }], [["a2", "a"], { by: "a", meter: 4711 }]], [takeMeter], 7],
  ["a pruned and a linked successor", [[prunedPath, { by: "a", gate: 7 }], [["b2", "b"], meterEdit]], [["The member gate", "Take the new value"], takeMeter], 7],
]) {
  test(`a typed merge accounts for ${name}`, async () => {
    const id = name.replaceAll(" ", "-");
    await writeLeaves(id, ["a", "b"]);
    await editChosenVersion(id, (body) => Object.assign(body, { due: "june" }));
    for (const [hashes, members] of arrivals) await writeRevision(id, hashes, members);
    await acceptWithAnswers(answers);
    const { due, meter, gate } = await resolveAndRead(id);
    assert.deepEqual({ due, meter, gate }, { due: "june", meter: 4711, gate: expectedGate });
  });
}

test("the editor is locked until the accepted changes are loaded", async () => {
  await writeLeaves("slow", ["a", "b"]);
  await editChosenVersion("slow", (body) => Object.assign(body, { due: "june" }));
  await writeRevision("slow", ["a2", "a"], { arrived: "NEW" });
  await page.reload();
  await getEditor().waitFor();
  const release = await holdRequests("**/_tree/**");
  const reload = page.waitForRequest("**/_tree/**");
  await clickButton("Accept changes");
  await reload;
  assert.deepEqual([await getEditor().isEditable(), await page.getByRole("button", { name: "Resolve" }).isEnabled()], [false, false]);
  release();
  const { due, arrived } = await resolveAndRead("slow");
  assert.deepEqual([due, arrived], ["june", "NEW"]);
});

test("a pending resolution locks the editor, and its reply keeps newer text", async () => {
  await writeLeaves("pending", ["a", "b", "c"]);
  await typeMerge("pending");
  const release = await holdRequests("**/_resolve/**");
  await clickButton("Resolve");
  assert.equal(await getEditor().isEditable(), false);
  await page.locator(".leaf.conflict").last().locator("circle").click();
  await getEditor().fill('{"by": "later"}');
  release();
  await page.getByRole("button", { name: "Accept changes" }).waitFor();
  assert.equal(await getEditor().inputValue(), '{"by": "later"}');
});

test("the reply to a resolution does not leave another page", async () => {
  await writeLeaves("switched", ["a", "b"]);
  await typeMerge("switched");
  const release = await holdRequests("**/_resolve/**");
  await clickButton("Resolve");
  await openPage("documents", {});
  const expected = page.url();
  release();
  await page.waitForFunction(() => globalThis.sessionStorage.length === 0);
  assert.equal(page.url(), expected);
});

test("a question shows long values in full, and a comparison every line", async () => {
  const notes = Array.from({ length: 8 }, (_, index) => `note ${index} ${"x".repeat(60)}`);
  const createLines = (prefix) => Array.from({ length: 3100 }, (_, index) => `${prefix}${index}`);
  await writeRevision("long", ["a"], { notes, lines: createLines("a") });
  await writeRevision("long", ["b"], { notes, lines: createLines("b") });
  await editChosenVersion("long", (body) => body.notes.push("typed note"));
  await clickButton("Compare the remaining lines");
  await page.locator(".diff").getByText('"a3099"').waitFor();
  await writeRevision("long", ["a2", "a"], { notes: [...notes, "arrived note"], lines: createLines("a") });
  await acceptWithAnswers([]);
  assert.match(await page.getByRole("dialog").innerText(), /"typed note"\s+"arrived note"/);
});

test("a photo that no leaf has any more is not offered, and other attachments are linked", async () => {
  await writeRevision("removed-photo", ["a"], { _attachments: { "pump.gif": createPhoto("old"), "plan.pdf": { content_type: "application/pdf", data: btoa("plan") } } });
  await writeRevision("removed-photo", ["b"]);
  await editChosenVersion("removed-photo", (body) => delete body._attachments["plan.pdf"]);
  assert.match(await page.getByRole("link", { name: "plan.pdf" }).getAttribute("href"), /plan\.pdf\?rev=2-a$/);
  await writeRevision("removed-photo", prunedPath, { by: "a" });
  await acceptWithAnswers([]);
  await waitForText("No leaf has the attachment of your text any more");
  assert.deepEqual(await page.getByRole("dialog").getByRole("button").allInnerTexts(), ["Cancel", "Take the new value"]);
  await clickButton("Take the new value");
  assert.equal((await resolveAndRead("removed-photo"))._attachments, undefined);
});

test("a text can be saved after someone else has resolved the conflict", async () => {
  await writeLeaves("overtaken", ["a", "b"]);
  await editChosenVersion("overtaken", (body) => Object.assign(body, { due: "june" }));
  await callServer("POST", "/orders/_resolve/overtaken", { leaves: ["2-a", "2-b"], keep: "2-b", doc: { channels: ["crew-1"], ...meterEdit } });
  await acceptWithAnswers([takeMeter]);
  await page.getByRole("button", { name: "Accept changes" }).waitFor({ state: "detached" });
  await clickButton("Resolve");
  await getEditor().waitFor({ state: "hidden" });
  const { due, meter } = await callServer("GET", "/orders/overtaken");
  assert.deepEqual([due, meter], ["june", 4711]);
});

test("accepting a leaf that has moved again says so", async () => {
  await writeLeaves("moved-again", ["a", "b"]);
  await typeMerge("moved-again");
  await writeRevision("moved-again", ["a2", "a"]);
  await page.reload();
  await getEditor().waitFor();
  await writeRevision("moved-again", ["a3", "a2", "a"]);
  await clickButton("Accept changes");
  await waitForText("The document has changed again");
  assert.deepEqual([await getEditor().inputValue(), await getEditor().isEditable()], [typedText, true]);
});

test("a prefix may start with a space, and a negative skip is ignored", async () => {
  await writeLeaves(" spaced", [..."abcdefghijk"]);
  await openPage("documents", {});
  await page.getByLabel("Id prefix").fill(" sp");
  await page.keyboard.press("Enter");
  await page.waitForURL(/prefix=\+sp$/);
  await openPage("document", { id: " spaced", skip: -5 });
  await waitForText("The winner and 1–8 of 10");
});
