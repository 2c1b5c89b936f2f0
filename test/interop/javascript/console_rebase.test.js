// Lets random leaves arrive during a merge, and checks the console's rebase against a model that knows every body.

import assert from "node:assert/strict";
import { test } from "node:test";

import { rebaseDraft } from "../../../internal/console/assets/rebase.js";

const memberNames = ["due", "meter", "notes", "status"];

/** Returns a function that draws integers below its argument. */
function createGenerator(seed) {
  let state = seed * 7919;
  return (limit) => (state = (state * 48271) % 2147483647) % limit;
}

async function checkHistory(seed) {
  const draw = createGenerator(seed);
  // Few values, so that edits also revert and repeat each other.
  const editBody = (body) => ({ ...body, [memberNames[draw(memberNames.length)]]: draw(5) || undefined });
  const revisions = new Map([["1-r", { body: { due: 1, status: 1 } }]]);
  const addRevision = (parent) => revisions.set(`${parseInt(parent) + 1}-${revisions.size}`, { parent, body: editBody(revisions.get(parent).body) });
  const listLeaves = () => [...revisions.keys()].filter((rev) => ![...revisions.values()].some(({ parent }) => parent === rev));
  const formatBody = (rev) => JSON.stringify(revisions.get(rev).body);
  for (let count = 2 + draw(2); count > 0; count--) addRevision("1-r");

  const reviewed = listLeaves();
  const [chosen, shown] = reviewed;
  const draft = { revision: chosen, body: JSON.stringify(editBody(revisions.get(chosen).body)), isEdited: true, keepsAllAttachments: true,
    baseBody: formatBody(chosen), otherBodies: draw(4) ? { [shown]: formatBody(shown) } : undefined, reviewed: { liveRevisions: reviewed } };
  const known = new Set(revisions.keys());
  for (let count = 1 + draw(6); count > 0; count--) addRevision([...revisions.keys()][draw(revisions.size)]);
  const findBase = (rev) => (known.has(rev) ? rev : findBase(revisions.get(rev).parent));
  // Pruning unlinks only descendants of reviewed leaves.
  const isUnlinked = (rev) => findBase(rev) !== "1-r" && draw(5) === 0;
  const tree = { leaves: listLeaves().map((rev) => ({ rev, deleted: false })),
    revisions: [...revisions].map(([rev, { parent }]) => ({ rev, parent: !known.has(rev) && isUnlinked(rev) ? undefined : parent })) };

  const askedNames = new Set();
  const result = await rebaseDraft(draft, tree, {
    fetchBody: async (rev) => formatBody(rev),
    chooseValue: async ({ path, typed, arrived }) => {
      askedNames.add(path[0]);
      return draw(2) ? typed : arrived;
    },
  });
  assert.ok(listLeaves().includes(result.revision), `seed ${seed}: ${result.revision} is no leaf`);
  const edits = listLeaves().filter((rev) => !known.has(rev)).map((rev) => [revisions.get(findBase(rev)).body, revisions.get(rev).body]);
  for (const [base, edited] of [...edits, [revisions.get(chosen).body, JSON.parse(draft.body)]]) {
    for (const name of memberNames.filter((name) => base[name] !== edited[name] && !askedNames.has(name))) {
      assert.equal(JSON.parse(result.body)[name], edited[name], `seed ${seed}: the change of ${name} was discarded without a question`);
    }
  }
}

test("each changed member is in the result or was asked about", async () => {
  for (let seed = 1; seed <= 5000; seed++) await checkHistory(seed);
});
