// Sends one generated history to the server by several routes, which must end with the same leaves and conflicts.

import assert from "node:assert/strict";
import { test } from "node:test";

import PouchDB from "pouchdb";

import { callServer, generateName, openLocal, openRemote, readLeaves, serverURL } from "./support.js";

const [documentCount, roundCount] = [12, 5];

/** Adds a branch, an edit, a photo, a resolution or a deletion to the document id. A wide resolution has 40 branches. */
async function changeDocument(device, id, draw) {
  const createHash = () => Array.from({ length: 32 }, () => draw(16).toString(16)).join("");
  const leaves = (await device.get(id, { open_revs: "all", revs: true }).catch(() => [])).map(({ ok }) => ok).filter((leaf) => !leaf._deleted);
  const extend = ({ start, ids }, members) => {
    const hash = createHash();
    return { _id: id, _rev: `${start + 1}-${hash}`, _revisions: { start: start + 1, ids: [hash, ...ids] }, channels: ["crew"], ...members };
  };
  const photo = { _attachments: { "pump.gif": { content_type: "image/gif", data: btoa(createHash()) } } };
  let docs;
  if (leaves.length === 0) {
    docs = [extend({ start: 0, ids: [] }, {})];
  } else {
    const [kept] = leaves.sort((left, right) => left._rev.localeCompare(right._rev)).splice(draw(leaves.length), 1);
    const branchCount = [1, 2, 3, 40][draw(4)];
    docs = leaves.length > 0 && draw(3)
      ? [extend(kept._revisions, draw(2) ? photo : {}), ...leaves.map((leaf) => extend(leaf._revisions, { _deleted: true }))]
      : Array.from({ length: branchCount }, (_, index) => extend(kept._revisions, { _deleted: index === 0 && draw(6) === 0 }));
  }
  await device.bulkDocs(docs, { new_edits: false });
}

for (const seed of [1, 2, 3]) {
  test(`history ${seed} has one result on every route`, async () => {
    let state = seed * 7919;
    const draw = (limit) => (state = (state * 48271) % 2147483647) % limit;
    const [device, couchURL] = [openLocal(), `${process.env.COUCHDB_URL}/${generateName()}`];
    const couchDB = new PouchDB(couchURL);
    const routes = {
      push: (name) => device.replicate.to(openRemote(name)),
      "push of single documents": (name) => device.replicate.to(openRemote(name), { batch_size: 1 }),
      "pull from CouchDB": (name) => callServer("POST", "/_replicate", { source: couchURL, target: name }),
      "push by CouchDB": async (name) => {
        const body = JSON.stringify({ source: couchURL, target: `${serverURL}/${name}` });
        const response = await couchDB.fetch("/_replicate", { method: "POST", headers: new Headers({ "Content-Type": "application/json" }), body });
        assert.ok(response.ok, await response.text());
      },
      "native sync": (name) => callServer("POST", "/_replicate", { source: names.push, target: name }),
    };
    const names = Object.fromEntries(Object.keys(routes).map((route) => [route, generateName()]));
    for (const name of Object.values(names)) await callServer("PUT", `/${name}`);
    for (let round = 0; round < roundCount; round++) {
      for (let index = 0; index < documentCount; index++) await changeDocument(device, `order-${index}`, draw);
      await device.replicate.to(couchDB);
      for (const [route, replicate] of Object.entries(routes)) {
        await replicate(names[route]);
        const [actual, expected] = await Promise.all([names[route], names.push].map((name) => callServer("GET", `/${name}/_conflicts`)));
        assert.deepEqual(await readLeaves(openRemote(names[route])), await readLeaves(device), `the leaves after round ${round} by ${route}`);
        assert.deepEqual(actual.rows, expected.rows, `the conflicts after round ${round} by ${route}`);
      }
    }
  });
}
