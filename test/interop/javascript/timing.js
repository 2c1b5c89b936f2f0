// Times PouchDB, with its default settings, against the database named by the first argument.
// Prints the results as one JSON object.

import assert from "node:assert/strict";

import { openLocal, openRemote, readLeaves } from "./support.js";

const liveEditCount = 100;

/**
 * @param {() => Promise<unknown>} operation
 * @returns {Promise<number>}
 */
async function measureSeconds(operation) {
  const started = performance.now();
  await operation();
  return (performance.now() - started) / 1000;
}

const [source, local, target] = [openRemote(process.argv[2]), openLocal(), openRemote()];
const documentCount = (await source.info()).doc_count;
await target.info();
const pullSeconds = await measureSeconds(() => local.replicate.from(source));
const pushSeconds = await measureSeconds(() => local.replicate.to(target));
assert.deepEqual(await readLeaves(target), await readLeaves(source));

// The time from the start of a write on the server until a live pull has stored it.
const live = local.replicate.from(source, { live: true });
const delays = [];
for (let index = 0; index < liveEditCount; index++) {
  const arrival = new Promise((resolve) => live.once("change", resolve));
  delays.push(await measureSeconds(() => Promise.all([source.put({ _id: `live-${index}` }), arrival])));
}
live.cancel();

console.log(JSON.stringify({
  "pulled/s": documentCount / pullSeconds,
  "pushed/s": documentCount / pushSeconds,
  "live-p50-ms": delays.sort((a, b) => a - b)[liveEditCount / 2] * 1000,
}));
