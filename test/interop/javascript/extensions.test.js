import assert from "node:assert/strict";
import { test } from "node:test";

import { callServer, editDocument, generateName, openLocal, openRemote, readLeaves } from "./support.js";

// The tablet holds generation 6. The server is at 46 and keeps the last 10 ids.
async function preparePrunedHistory() {
  const name = generateName();
  const [tablet, remote] = [openLocal(), openRemote(name)];
  await remote.put({ _id: "order" });
  await callServer("PUT", `/${name}/_revs_limit`, 10);
  await editDocument(remote, "order", { by: "depot" }, 5);
  await tablet.replicate.from(remote);
  const head = await editDocument(remote, "order", { by: "depot" }, 40);
  assert.equal((await remote.get("order", { revs: true }))._revisions.ids.length, 10);
  return { name, tablet, remote, head };
}

test("pushing a pruned ancestor creates no conflict", async () => {
  const { tablet, remote, head } = await preparePrunedHistory();
  await tablet.replicate.to(remote);
  assert.deepEqual((await readLeaves(remote)).order.leaves, [head]);
});

test("writing a pruned ancestor without _revs_diff creates no conflict", async () => {
  const { tablet, remote, head } = await preparePrunedHistory();
  await remote.bulkDocs([await tablet.get("order", { revs: true })], { new_edits: false });
  assert.deepEqual((await readLeaves(remote)).order.leaves, [head]);
});

test("pushing a pruned ancestor does not undo a deletion", async () => {
  const { tablet, remote, head } = await preparePrunedHistory();
  await remote.remove("order", head);
  await tablet.replicate.to(remote);
  await assert.rejects(remote.get("order"), { status: 404 });
});

test("an offline edit of a pruned ancestor arrives as a conflict", async () => {
  const { tablet, remote, head } = await preparePrunedHistory();
  const offlineEdit = await editDocument(tablet, "order", { by: "tablet" }, 5);
  await tablet.replicate.to(remote);
  assert.deepEqual((await readLeaves(remote)).order, { winner: head, leaves: [offlineEdit, head].sort() });
  assert.equal((await remote.get("order", { rev: offlineEdit })).by, "tablet");
});

test("the channel filter delivers a crew's documents and their deletions", async () => {
  const [tablet, remote] = [openLocal(), openRemote()];
  await remote.bulkDocs(["north", "south", "east"].map((crew) => ({ _id: crew, channels: [crew] })));
  const options = { filter: "coppice/channel", query_params: { channels: "north,east" } };
  await tablet.replicate.from(remote, options);
  assert.deepEqual(Object.keys(await readLeaves(tablet)).sort(), ["east", "north"]);
  await remote.remove(await remote.get("north"));
  await tablet.replicate.from(remote, options);
  await assert.rejects(tablet.get("north"), { status: 404 });
});

test("a user's unfiltered sync moves only the granted channels", async () => {
  const name = generateName();
  const [tablet, remote] = [openLocal(), openRemote(name)];
  await remote.bulkDocs(["north", "south"].map((crew) => ({ _id: crew, channels: [crew] })));
  const auth = { username: generateName(), password: generateName() };
  await callServer("PUT", `/_users/${auth.username}`, { password: auth.password, grants: { [name]: { read: ["north"], write: ["north"] } } });
  await tablet.bulkDocs([{ _id: "allowed", channels: ["north"] }, { _id: "refused", channels: ["south"] }]);
  const { push } = await tablet.sync(openRemote(name, auth));
  assert.deepEqual(push.errors.map((error) => error.id), ["refused"]);
  assert.deepEqual(Object.keys(await readLeaves(tablet)).sort(), ["allowed", "north", "refused"]);
  assert.deepEqual(Object.keys(await readLeaves(remote)).sort(), ["allowed", "north", "south"]);
});

test("a revision that the server cannot store does not abort a push", async () => {
  const [local, remote] = [openLocal(), openRemote()];
  await local.bulkDocs([{ _id: "bad", _rev: `1-${"a".repeat(200)}` }, { _id: "good", _rev: "1-a" }], { new_edits: false });
  const result = await local.replicate.to(remote);
  assert.deepEqual([result.docs_written, result.doc_write_failures], [1, 1]);
  assert.deepEqual(Object.keys(await readLeaves(remote)), ["good"]);
});

test("a first pull starts at an integer since", async () => {
  const [local, remote] = [openLocal(), openRemote()];
  await remote.put({ _id: "earlier" });
  await remote.put({ _id: "later" });
  await local.replicate.from(remote, { since: 1 });
  await local.get("later");
  await assert.rejects(local.get("earlier"), { status: 404 });
});

/**
 * Opens a new database as an administrator, and as a user of the channel "north".
 * @returns {Promise<{name: string, remote: PouchDB.Database<any>, asUser: PouchDB.Database<any>}>}
 */
async function prepareCrew() {
  const name = generateName();
  const remote = openRemote(name);
  await remote.info();
  const auth = { username: generateName(), password: generateName() };
  await callServer("PUT", `/_users/${auth.username}`, { password: auth.password, grants: { [name]: { read: ["north"], write: ["north"] } } });
  return { name, remote, asUser: openRemote(name, auth) };
}

test("a user creates, deletes and re-creates a document offline", async () => {
  const [tablet, { name, remote, asUser }] = [openLocal(), await prepareCrew()];
  const { rev } = await tablet.put({ _id: "draft", channels: ["north"] });
  await tablet.remove("draft", rev);
  assert.deepEqual((await tablet.replicate.to(asUser)).errors, []);
  assert.deepEqual((await callServer("GET", `/${name}/_quarantine`)).rows, []);
  const recreated = await tablet.put({ _id: "draft", channels: ["north"] });
  assert.deepEqual((await tablet.replicate.to(asUser)).errors, []);
  assert.equal((await remote.get("draft"))._rev, recreated.rev);
  assert.deepEqual((await callServer("GET", `/${name}/_conflicts`)).rows, []);
});

test("an offline edit and deletion conflict with the server's edit, and a resolution does not", async () => {
  const [tablet, { name, remote, asUser }] = [openLocal(), await prepareCrew()];
  const ids = ["deleted", "resolved"];
  await remote.bulkDocs(ids.map((_id) => ({ _id, channels: ["north"] })));
  await tablet.replicate.from(asUser);
  const ownRevisions = [];
  for (const id of ids) {
    await remote.put({ ...(await remote.get(id)), by: "server" });
    ownRevisions.push((await tablet.put({ ...(await tablet.get(id)), by: "tablet" })).rev);
  }
  await tablet.replicate.from(asUser, { doc_ids: ["resolved"] });
  for (const [index, id] of ids.entries()) await tablet.remove(id, ownRevisions[index]);
  assert.deepEqual((await tablet.replicate.to(asUser)).errors, []);
  const { rows } = await callServer("GET", `/${name}/_conflicts`);
  assert.deepEqual(rows.map((/** @type {{id: string, delete_conflict?: boolean}} */ row) => [row.id, row.delete_conflict]), [["deleted", true]]);
});
