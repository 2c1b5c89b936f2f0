import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";

import { editDocument, openLocal, openRemote, readLeaves, waitUntil } from "./support.js";

test("sync carries edits, deletions and conflicts in both directions", async () => {
  const [first, second, remote] = [openLocal(), openLocal(), openRemote()];
  const ids = ["a/b", "Zürich 検査", "_design/app", ...Array.from({ length: 350 }, (_, index) => `order-${index}`)];
  await first.bulkDocs(ids.map((_id) => ({ _id })));
  await first.sync(remote);
  await second.sync(remote);

  await editDocument(first, "order-1", { by: "first" }, 3);
  await editDocument(second, "order-1", { by: "second" }, 2);
  await first.remove(await first.get("order-2"));
  for (const local of [first, second, first]) await local.sync(remote);

  const expected = await readLeaves(remote);
  assert.equal(Object.keys(expected).length, ids.length);
  assert.equal(expected["order-1"].leaves.length, 2);
  for (const local of [first, second]) {
    assert.deepEqual(await readLeaves(local), expected);
    assert.equal((await local.get("order-1")).by, "first");
    await assert.rejects(local.get("order-2"), { status: 404 });
  }
});

test("a second replication resumes from its checkpoint", async () => {
  const [local, remote] = [openLocal(), openRemote()];
  await remote.bulkDocs([{ _id: "a" }, { _id: "b" }]);
  await local.replicate.from(remote);
  await remote.put({ _id: "c" });
  const offered = [];
  const revsDiff = local.revsDiff;
  local.revsDiff = (request) => {
    offered.push(...Object.keys(request));
    return revsDiff.call(local, request);
  };
  await local.replicate.from(remote);
  assert.deepEqual(offered, ["c"]);
});

test("attachments survive a push, an edit and a pull", async () => {
  const [first, second, remote] = [openLocal(), openLocal(), openRemote()];
  const contents = { "photos/front.jpg": randomBytes(3 << 20), "empty.bin": Buffer.alloc(0), "notes.txt": Buffer.from("ok ".repeat(9000)) };
  const _attachments = Object.fromEntries(
    Object.entries(contents).map(([name, data]) => [name, { content_type: name.endsWith(".txt") ? "text/plain" : "image/jpeg", data }]),
  );
  await first.put({ _id: "order", _attachments });
  await first.replicate.to(remote);
  await editDocument(remote, "order", { status: "reviewed" });
  await second.replicate.from(remote);
  for (const [name, data] of Object.entries(contents)) {
    assert.ok(data.equals(await second.getAttachment("order", name)), `content of ${name}`);
  }
});

for (const [name, options] of Object.entries({
  doc_ids: { doc_ids: ["order-7", "order-207"] },
  selector: { selector: { urgent: true } },
  "doc_ids with query_params": { doc_ids: ["order-7", "order-207"], query_params: { user: "kim" } },
  "selector with query_params": { selector: { urgent: true }, query_params: { user: "kim" } },
  function: { filter: (document) => document.urgent },
  "function with query_params": { filter: (document, request) => document[request.query.member], query_params: { member: "urgent" } },
})) {
  test(`a pull filtered by ${name} reads past the excluded rows`, async () => {
    const [local, remote] = [openLocal(), openRemote()];
    await remote.bulkDocs(Array.from({ length: 250 }, (_, index) => ({ _id: `order-${index}`, urgent: index % 200 === 7 })));
    await local.replicate.from(remote, { ...options, batch_size: 20 });
    assert.deepEqual(Object.keys(await readLeaves(local)).sort(), ["order-207", "order-7"]);
  });
}

test("live sync delivers changes made on either side", async (context) => {
  const [local, remote] = [openLocal(), openRemote()];
  const sync = local.sync(remote, { live: true });
  context.after(() => sync.cancel());
  await local.put({ _id: "order", status: "open" });
  await waitUntil(() => remote.get("order"));
  await editDocument(remote, "order", { status: "closed" });
  await waitUntil(async () => assert.equal((await local.get("order")).status, "closed"));
});

test("bulkGet accepts the rows of allDocs, and a descending feed accepts since", async () => {
  const remote = openRemote();
  await remote.bulkDocs([{ _id: "a" }, { _id: "b" }]);
  const { results } = await remote.bulkGet({ docs: (await remote.allDocs()).rows });
  assert.deepEqual(results.map((result) => result.docs[0].ok._id), ["a", "b"]);
  const changes = await remote.changes({ descending: true, since: (await remote.info()).update_seq });
  assert.deepEqual(changes.results.map((row) => row.id).sort(), ["a", "b"]);
});
