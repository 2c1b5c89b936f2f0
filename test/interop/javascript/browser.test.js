import assert from "node:assert/strict";
import { test } from "node:test";

import { editDocument, generateName, launchBrowser, openRemote, origin, password, username, waitUntil } from "./support.js";

test("PouchDB on IndexedDB syncs live across origins with a session cookie, and after going offline", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const name = generateName();
  const remote = openRemote(name);
  await remote.put({ _id: "order", status: "open" });

  const page = await browser.newPage();
  await page.goto(process.env.APPLICATION_URL);
  await page.addScriptTag({ url: "/pouchdb.min.js" });
  await page.evaluate(async ({ origin, name, username, password }) => {
    await fetch(`${origin}/_session`, {
      method: "POST",
      credentials: "include",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify({ name: username, password }),
    });
    globalThis.local = new globalThis.PouchDB("tablet");
    globalThis.local.sync(`${origin}/${name}`, { live: true, retry: true, back_off_function: () => 100 });
  }, { origin, name, username, password });
  const readLocal = () => page.evaluate(() => globalThis.local.get("order", { conflicts: true }));
  await waitUntil(async () => assert.equal((await readLocal()).status, "open"));

  await page.evaluate(async () => {
    const { _rev } = await globalThis.local.get("order");
    await globalThis.local.putAttachment("order", "photo.png", _rev, new Blob([new Uint8Array([0, 255, 7])]), "image/png");
  });
  await waitUntil(async () => assert.deepEqual([...(await remote.getAttachment("order", "photo.png"))], [0, 255, 7]));

  await page.context().setOffline(true);
  await page.evaluate(async () => globalThis.local.put({ ...(await globalThis.local.get("order")), status: "inspected" }));
  const winner = await editDocument(remote, "order", { status: "reassigned" }, 2);
  await page.context().setOffline(false);
  await waitUntil(async () => {
    const [local, stored] = [await readLocal(), await remote.get("order", { conflicts: true })];
    assert.equal(local._rev, winner);
    assert.equal(stored._conflicts?.length, 1);
    assert.deepEqual(local._conflicts, stored._conflicts);
  });
});
