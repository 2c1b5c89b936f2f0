import assert from "node:assert/strict";
import { test } from "node:test";

import { createRxDatabase } from "rxdb";
import { getFetchWithCouchDBAuthorization, replicateCouchDB } from "rxdb/plugins/replication-couchdb";
import { getRxStorageMemory } from "rxdb/plugins/storage-memory";

import { callServer, generateName, origin, password, username, waitUntil } from "./support.js";

const schema = {
  version: 0,
  primaryKey: "id",
  type: "object",
  properties: { id: { type: "string", maxLength: 100 }, status: { type: "string" } },
  required: ["id"],
};

async function startClient(context, databaseName) {
  const database = await createRxDatabase({ name: generateName(), storage: getRxStorageMemory(), multiInstance: false });
  // RxDB does not abort its long poll, which would keep the process alive.
  const [controller, fetchAuthorized] = [new AbortController(), getFetchWithCouchDBAuthorization(username, password)];
  context.after(() => database.close().then(() => controller.abort()));
  const { orders } = await database.addCollections({ orders: { schema } });
  const replication = replicateCouchDB({
    replicationIdentifier: databaseName,
    collection: orders,
    url: `${origin}/${databaseName}/`,
    fetch: (url, options) => fetchAuthorized(url, { ...options, signal: controller.signal }),
    live: true,
    retryTime: 100,
    pull: { batchSize: 20, heartbeat: 500 },
    push: { batchSize: 20 },
  });
  const errors = [];
  replication.error$.subscribe((error) => errors.push(error.message));
  return { orders, replication, errors };
}

test("two clients exchange creations, edits and deletions", async (context) => {
  const name = generateName();
  await callServer("PUT", `/${name}`);
  const [first, second] = [await startClient(context, name), await startClient(context, name)];
  await first.orders.bulkInsert(Array.from({ length: 50 }, (_, index) => ({ id: `order-${index}`, status: "open" })));
  await waitUntil(async () => {
    second.replication.reSync(); // its long poll starts at since=now, which can be after the push
    assert.equal(await second.orders.count().exec(), 50, first.errors[0]);
  });

  await (await second.orders.findOne("order-1").exec()).patch({ status: "done" });
  await (await second.orders.findOne("order-2").exec()).remove();
  await waitUntil(async () => {
    assert.equal((await first.orders.findOne("order-1").exec()).status, "done");
    assert.equal(await first.orders.count().exec(), 49);
  });
  assert.equal((await callServer("GET", `/${name}/order-1`)).status, "done");
  assert.deepEqual([...first.errors, ...second.errors], []);
});
