// Devices of a database that moves from CouchDB, at COUCHDB_URL, to the server.

import assert from "node:assert/strict";
import { test } from "node:test";

import PouchDB from "pouchdb";

import { callServer, generateName, openLocal, openRemote, waitUntil } from "./support.js";

for (const isCompacted of [false, true]) {
  test(`a device gets a deletion from before the copy of ${isCompacted ? "a compacted" : "an uncompacted"} database`, async () => {
    const [name, device] = [generateName(), openLocal()];
    const source = `${process.env.COUCHDB_URL}/${name}`;
    const couchDB = new PouchDB(source);
    await couchDB.bulkDocs(["north", "south"].map((crew) => ({ _id: crew, channels: [crew] })));
    await device.replicate.from(couchDB, { doc_ids: ["north"] });
    const orders = await Promise.all(["north", "south"].map((id) => couchDB.get(id)));
    await Promise.all(orders.map((order) => couchDB.remove(order)));
    if (isCompacted) {
      await couchDB.compact();
      await waitUntil(() => assert.rejects(couchDB.get("north", { rev: orders[0]._rev }), { status: 404 }));
    }
    await callServer("POST", "/_replicate", { source, target: name, create_target: true });

    const auth = { username: generateName(), password: generateName() };
    await callServer("PUT", `/_users/${auth.username}`, { password: auth.password, grants: { [name]: { read: ["north"], write: ["north"] } } });
    if (isCompacted) await device.replicate.to(openRemote(name, auth));
    await device.replicate.from(openRemote(name, auth));
    const { results } = await device.changes();
    assert.deepEqual(results.map((row) => [row.id, row.deleted]), [["north", true]]);
  });
}
