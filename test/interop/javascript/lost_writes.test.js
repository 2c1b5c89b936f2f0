// Stock clients of a database that loses acknowledged writes. Creating it again has the effect of a restore on them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { createRxDatabase } from "rxdb";
import { getFetchWithCouchDBAuthorization, replicateCouchDB } from "rxdb/plugins/replication-couchdb";
import { getRxStorageMemory } from "rxdb/plugins/storage-memory";

import { callServer, generateName, openLocal, openRemote, origin, password, username, waitUntil } from "./support.js";

async function recreateDatabase(name) {
  await callServer("DELETE", `/${name}`);
  await callServer("PUT", `/${name}`);
}

/** Returns the source of a live push whose first document the server has lost. */
async function loseLivePush(context, name) {
  await callServer("PUT", `/${name}`);
  const local = openLocal();
  await local.put({ _id: "lost" });
  const push = local.replicate.to(openRemote(name), { live: true, retry: true, back_off_function: () => 50 });
  context.after(() => push.cancel());
  await new Promise((resolve) => push.once("change", () => push.once("paused", resolve)));
  await callServer("GET", `/${name}/lost`);
  await recreateDatabase(name);
  return local;
}

test("PouchDB resends after its next write", async (context) => {
  const name = generateName();
  await (await loseLivePush(context, name)).put({ _id: "later" });
  await waitUntil(() => callServer("GET", `/${name}/lost`));
});

test("PouchDB resends while idle", async (context) => {
  const name = generateName();
  await loseLivePush(context, name);
  await sleep(2000);
  assert.equal((await callServer("GET", `/${name}`)).doc_count, 1, "the idle push has resent nothing");
});

test("RxDB keeps its edit", async (context) => {
  const name = generateName();
  await callServer("PUT", `/${name}`);
  await callServer("PUT", `/${name}/order`, { status: "open" });
  const database = await createRxDatabase({ name, storage: getRxStorageMemory(), multiInstance: false });
  context.after(() => database.close());
  const schema = { version: 0, primaryKey: "id", type: "object", properties: { id: { type: "string", maxLength: 100 }, status: { type: "string" } }, required: ["id"] };
  const { orders } = await database.addCollections({ orders: { schema } });
  const syncOnce = async () => {
    const fetch = getFetchWithCouchDBAuthorization(username, password);
    const replication = replicateCouchDB({ replicationIdentifier: name, collection: orders, url: `${origin}/${name}/`, fetch, live: false, pull: { batchSize: 20 }, push: {} });
    await replication.awaitInitialReplication();
    await replication.cancel();
  };
  await syncOnce();
  await (await orders.findOne("order").exec()).patch({ status: "done" });
  await syncOnce();
  assert.equal((await callServer("GET", `/${name}/order`)).status, "done");
  await recreateDatabase(name);
  await callServer("PUT", `/${name}/order`, { status: "open" });
  await syncOnce();
  assert.equal((await orders.findOne("order").exec()).status, "done", "the last copy of the edit is erased");
});
