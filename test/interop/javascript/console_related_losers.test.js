// The proposed merge of two losers that share a revision which the winner lacks.

import assert from "node:assert/strict";
import { test } from "node:test";

import { callServer, launchBrowser, origin, password, username } from "./support.js";

test("a loser's correction of a shared change is kept", async (context) => {
  await callServer("PUT", "/orders");
  await callServer("PUT", "/orders/_policy", { history_days: 45 });
  let { rev } = await callServer("PUT", "/orders/order", { result: "fail" });
  const rootHash = rev.slice(2);
  for (const due of [1, 2, 3]) ({ rev } = await callServer("PUT", "/orders/order", { _rev: rev, result: "fail", due }));
  for (const [ids, members] of [[["a"], { result: "pass" }], [["b", "a"], { result: "fail" }], [["c", "a"], { result: "pass", note: "locked" }]]) {
    const docs = [{ ...members, _id: "order", _revisions: { start: ids.length + 1, ids: [...ids, rootHash] } }];
    await callServer("POST", "/orders/_bulk_docs", { new_edits: false, docs });
  }

  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage();
  page.setDefaultTimeout(90_000);
  await page.goto(`${origin}/_utils/#document?database=orders&id=order`);
  await page.getByLabel("Administrator").fill(username);
  await page.getByLabel("Password").fill(password);
  await page.getByRole("button", { name: "Log in", exact: true }).click();
  const proposal = JSON.parse(await page.locator("form details pre").textContent() ?? "");
  assert.equal(proposal.note, "locked");
  assert.equal(proposal.result, "fail", "the proposed merge undoes the correction");
});
