// Clears conflicts in the web console with the merges that it proposes.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { callServer, launchBrowser, origin, password, username, waitUntil } from "./support.js";

// Two GIFs of one pixel.
const photos = ["R0lGODlhAQABAIAAAP8AAAAAACwAAAAAAQABAAACAkQBADs=", "R0lGODlhAQABAIAAAAAA/wAAACwAAAAAAQABAAACAkQBADs="].map((data) => ({ content_type: "image/gif", data }));
let browser, page;

before(async () => {
  browser = await launchBrowser();
  await callServer("PUT", "/orders");
  await callServer("PUT", "/orders/_policy", { history_days: 45, rules: [{ path: "/notes", merge: "union" }, { path: "/checklist", merge: "by_index" }] });
  page = await browser.newPage();
  page.setDefaultTimeout(90_000);
  await page.goto(`${origin}/_utils/`);
  await page.getByLabel("Administrator").fill(username);
  await page.getByLabel("Password").fill(password);
  await clickButton("Log in");
  await page.getByRole("button", { name: "Log out" }).waitFor();
});
after(() => browser.close());

const clickButton = (name) => page.getByRole("button", { name, exact: true }).click();
const waitForTitle = (name) => page.getByRole("heading", { level: 1, name, exact: true }).waitFor();
const readOrder = (id) => callServer("GET", `/orders/${id}?conflicts=true`);

/** The administrator changes base to edited, and each of uploads is a branch from base. */
async function writeConflict(id, base, edited, ...uploads) {
  const { rev } = await callServer("PUT", `/orders/${id}`, base);
  await callServer("PUT", `/orders/${id}`, { ...base, ...edited, _rev: rev });
  const docs = uploads.map((members, index) => ({ ...base, ...members, _id: id, _revisions: { start: 2, ids: [`0${index}`, rev.slice(2)] } }));
  await callServer("POST", "/orders/_bulk_docs", { new_edits: false, docs });
}

async function openDocument(id) {
  await page.goto(`${origin}/_utils/#document?${new URLSearchParams({ database: "orders", id })}`);
  await waitForTitle(id);
}

async function mergeOpenDocument(id) {
  await clickButton("Merge");
  await page.getByText("no conflict").waitFor();
  return readOrder(id);
}

test("60 conflicts of one crew take two clicks each, and the filter stays", async () => {
  const ids = Array.from({ length: 60 }, (_, index) => `order-${String(index).padStart(2, "0")}`);
  for (const id of [...ids, "order-30-other"]) {
    const base = { channels: [ids.includes(id) ? "crew-1" : "crew-2"], due: "Monday", status: "open" };
    await writeConflict(id, base, { due: "Friday", status: "postponed" }, { result: "pass", status: "done" });
  }
  await page.getByRole("link", { name: "Conflicts" }).click();
  await page.getByLabel("Channel").fill("crew-1");
  await page.keyboard.press("Enter");
  await page.waitForURL(/channel=crew-1/);
  await waitUntil(async () => assert.equal(await page.getByRole("link", { name: "order-30-other" }).count(), 0));
  await page.getByRole("link", { name: ids[0] }).click();
  await waitForTitle(ids[0]);
  await page.getByLabel(/"postponed"/).waitFor();
  assert.match(await page.locator(".choice").first().innerText(), new RegExp(`"postponed"\\s+${username}, .*\\d`));
  assert.match(await page.locator(".choice").last().innerText(), new RegExp(`"done"\\s+uploaded by ${username}`));
  if (process.env.SCREENSHOT_DIRECTORY) await page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, "inbox.png"), fullPage: true });

  await clickButton("Merge");
  assert.equal((await readOrder(ids[0]))._conflicts.length, 1, "a merge without a choice was written");
  await clickButton("Next conflict");
  for (const id of [...ids.slice(1), ids[0]]) {
    await waitForTitle(id);
    await page.getByLabel(/"done"/).check();
    await clickButton("Merge");
  }
  await page.getByText('No conflicts in the channel "crew-1".').waitFor();
  for (const id of ids) {
    const { due, status, result, _conflicts: conflicts } = await readOrder(id);
    assert.deepEqual([due, status, result, conflicts], ["Friday", "done", "pass", undefined]);
  }
  await page.getByRole("link", { name: "Documents" }).click();
  await waitForTitle("Documents");
  await page.getByRole("link", { name: "Conflicts" }).click();
  await page.getByText('No conflicts in the channel "crew-1".').waitFor();
});

test("three leaves merge by member, element and rule, and the history shows the result", async () => {
  const base = { channels: ["crew-3"], notes: ["a"], checklist: [{ ok: null }, { ok: null }], "a/b": { gone: 1, "<i>": 0 } };
  await writeConflict("nested", base, { notes: ["a", "b"], checklist: [{ ok: true }, { ok: null }] },
    { notes: ["a", "c"], checklist: [{ ok: null }, { ok: false }], crew: "first" }, { "a/b": { "<i>": "<b>" }, crew: "second" });
  await openDocument("nested");
  await page.getByText("merged by a rule").waitFor();
  await page.getByLabel(/"second"/).check();
  const merged = await mergeOpenDocument("nested");
  assert.deepEqual([merged.notes, merged.checklist, merged["a/b"], merged.crew], [["a", "b", "c"], [{ ok: true }, { ok: false }], { "<i>": "<b>" }, "second"]);
  const history = page.locator(".card", { has: page.getByRole("heading", { name: "History" }) });
  assert.match(await history.locator("tbody tr").first().innerText(), new RegExp(`^3-.*${username}, .*/a~1b/<i>: 0 → "<b>"`, "s"));
});

test("photos are previewed, and a merge keeps the chosen one under its name", async () => {
  await writeConflict("photos", { channels: ["crew-3"] }, { _attachments: { "pump.gif": photos[0] } }, { _attachments: { "pump.gif": photos[1], "seal.gif": photos[0] } });
  await openDocument("photos");
  await waitUntil(async () => assert.deepEqual(await page.locator("form img").evaluateAll((images) => images.map((image) => image.naturalWidth)), [1, 1, 1]));
  await page.getByRole("radio").last().check();
  const { _attachments: attachments } = await mergeOpenDocument("photos");
  assert.equal(Object.keys(attachments).length, 3);
  const stored = await callServer("GET", "/orders/photos?attachments=true");
  assert.deepEqual([stored._attachments["pump.gif"].data, stored._attachments["seal.gif"].data], [photos[1].data, photos[0].data]);
});

test("a merge keeps the digits of a large number, and is refused after an unseen edit", async () => {
  await writeConflict("serial", { channels: ["crew-3"] }, { due: 1 }, { serial: 1 });
  const [loser] = (await readOrder("serial"))._conflicts;
  await page.request.put(`${origin}/orders/serial?rev=${loser}`, {
    data: Buffer.from('{"channels":["crew-3"],"serial":12345678901234567890123}'), headers: { Authorization: `Basic ${btoa(`${username}:${password}`)}` },
  });
  const { _conflicts: [edited] } = await readOrder("serial");
  await openDocument("serial");
  await callServer("PUT", "/orders/serial", { _rev: edited, channels: ["crew-3"], due: 2 });
  await clickButton("Merge");
  await page.getByText("nothing was written").waitFor();
  await page.reload();
  assert.equal((await mergeOpenDocument("serial")).due, 2);
  await page.getByText('"serial": 12345678901234567890123').waitFor();
});
