import { randomUUID } from "node:crypto";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { chromium } from "playwright-core";
import PouchDB from "pouchdb";

/** The server's URL, with the administrator's credentials. */
export const serverURL = process.env.SERVER_URL ?? "";
export const { origin, username, password } = new URL(serverURL);

const localDirectory = mkdtempSync(join(tmpdir(), "coppice-pouchdb-"));
process.on("exit", () => rmSync(localDirectory, { recursive: true }));

/** @returns {string} */
export function generateName() {
  return `js-${randomUUID()}`;
}

/** @returns {PouchDB.Database<any>} */
export function openLocal() {
  return new PouchDB(join(localDirectory, generateName()));
}

/**
 * @param {string} [name]
 * @param {{username: string, password: string}} [auth]
 * @returns {PouchDB.Database<any>}
 */
export function openRemote(name = generateName(), auth = { username, password }) {
  return new PouchDB(`${origin}/${name}`, { auth });
}

/**
 * Sends a request as the administrator and returns the decoded response.
 * @param {string} method
 * @param {string} path
 * @param {unknown} [body]
 * @returns {Promise<any>}
 */
export async function callServer(method, path, body) {
  const response = await fetch(origin + path, {
    method,
    headers: { Authorization: `Basic ${btoa(`${username}:${password}`)}`, "Content-Type": "application/json" },
    body: JSON.stringify(body),
  });
  if (!response.ok) throw new Error(`${method} ${path}: status ${response.status}: ${await response.text()}`);
  return response.json();
}

/**
 * Extends the winning revision editCount times, merging fields into it.
 * @param {PouchDB.Database<any>} database
 * @param {string} id
 * @param {object} fields
 * @param {number} [editCount]
 * @returns {Promise<string>} the last revision
 */
export async function editDocument(database, id, fields, editCount = 1) {
  const current = await database.get(id);
  for (let index = 0; index < editCount; index++) {
    current._rev = (await database.put({ ...current, ...fields, index })).rev;
  }
  return current._rev;
}

/**
 * Maps each id to its winner and its sorted leaves, tombstones included.
 * @param {PouchDB.Database<any>} database
 * @returns {Promise<Record<string, {winner: string, leaves: string[]}>>}
 */
export async function readLeaves(database) {
  const { results } = await database.changes({ style: "all_docs", include_docs: true, batch_size: 1000 });
  return Object.fromEntries(
    results.map((row) => [row.id, { winner: row.doc._rev, leaves: row.changes.map((change) => change.rev).sort() }]),
  );
}

/**
 * Polls check until it stops throwing.
 * @param {() => Promise<unknown>} check
 * @returns {Promise<void>}
 */
export async function waitUntil(check) {
  const deadline = Date.now() + 60_000;
  for (;;) {
    try {
      await check();
      return;
    } catch (error) {
      if (Date.now() > deadline) throw error;
      await sleep(50);
    }
  }
}

/** @returns {Promise<import("playwright-core").Browser>} */
export function launchBrowser() {
  return chromium.launch({ executablePath: process.env.CHROMIUM, args: ["--disable-gpu", "--disable-quic"] });
}
