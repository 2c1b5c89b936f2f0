import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { Readable } from "node:stream";
import { test } from "node:test";

import nano from "nano";

import { generateName, origin, password, username, waitUntil } from "./support.js";

async function createDatabase() {
  const connection = nano(origin);
  await connection.auth(username, password);
  const name = generateName();
  await connection.db.create(name);
  return { connection, name, database: connection.use(name) };
}

// A sharded database cannot be deleted.
test("cookie login and database management", { skip: process.env.SERVER_NAME === "sharded" }, async () => {
  await assert.rejects(nano(origin).db.list(), { statusCode: 401 });
  const { connection, name } = await createDatabase();
  assert.equal((await connection.session()).userCtx.name, username);
  assert.equal((await connection.uuids(3)).uuids.length, 3);
  assert.ok((await connection.db.list()).includes(name));
  await connection.db.destroy(name);
  const checkAbsent = () => assert.rejects(connection.db.get(name), { statusCode: 404 });
  // CouchDB deletes asynchronously; see TestKivikManagesDatabases.
  await (process.env.SERVER_NAME === "couchdb" ? waitUntil(checkAbsent) : checkAbsent());
});

test("documents, bulk writes and listings", async () => {
  const { database } = await createDatabase();
  const { rev } = await database.insert({ status: "open" }, "a/1");
  assert.equal((await database.head("a/1")).etag, `"${rev}"`);
  const rows = await database.bulk({ docs: [{ _id: "a/1" }, { _id: "b" }, { _id: "c" }] });
  assert.deepEqual(rows.map((row) => row.error), ["conflict", undefined, undefined]);
  await database.destroy("b", rows[1].rev);
  const listing = await database.list({ descending: true, startkey: "c" });
  assert.deepEqual(listing.rows.map((row) => row.id), ["c", "a/1"]);
  const fetched = await database.fetch({ keys: ["a/1", "b", "absent"] });
  assert.deepEqual(fetched.rows.map((row) => row.doc?.status ?? row.value?.deleted ?? row.error), ["open", true, "not_found"]);
});

test("a fetched document is saved under a new id", async () => {
  const { database } = await createDatabase();
  await database.insert({ status: "open" }, "template");
  await database.insert({ ...(await database.get("template")), _rev: undefined }, "order");
  assert.equal((await database.get("order")).status, "open");
});

test("streamed and multipart attachments", async () => {
  const { database } = await createDatabase();
  const [front, rear] = [randomBytes(500_000), randomBytes(100)];
  const { rev } = await database.attachment.insert("streamed", "front.jpg", Readable.from([front]), "image/jpeg");
  assert.ok(front.equals(await database.attachment.get("streamed", "front.jpg")));
  await database.attachment.destroy("streamed", "front.jpg", { rev });
  await assert.rejects(database.attachment.get("streamed", "front.jpg"), { statusCode: 404 });

  const parts = [{ name: "z.jpg", data: front, content_type: "image/jpeg" }, { name: "a.jpg", data: rear, content_type: "image/jpeg" }];
  await database.multipart.insert({ status: "open" }, parts, "multipart");
  for (const { name, data } of parts) assert.ok(data.equals(await database.attachment.get("multipart", name)), name);
});

test("the changes reader pages through the feed", async () => {
  const { database } = await createDatabase();
  const ids = ["a", "b", "c", "d", "e"];
  await database.bulk({ docs: ids.map((_id) => ({ _id })) });
  const received = [];
  const reader = database.changesReader.get({ since: "0", includeDocs: true, batchSize: 2, timeout: 200 });
  reader.on("change", (change) => received.push(change.doc._id));
  await once(reader, "end");
  assert.deepEqual(received.sort(), ids);
});
