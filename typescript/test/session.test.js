import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { follow, scripted } from "./scripted.js";

test("calls that are made together take turns, each with the last one's token", async () => {
  const { client, seen } = scripted((_, number) => ({ status: number === 2 ? 400 : 200 }));
  const session = client.session({ token: "kept" });
  await Promise.allSettled([session.save(follow(1)), session.rating(7), session.rating(7)]);
  const sent = seen.map(({ headers }) => headers["Feedshift-Session"]);
  assert.deepEqual([...sent, session.token], ["kept", "after-1", "after-2", "after-3"]);
});

test("a cookie that no header can hold reaches the gateway as a damaged session", async () => {
  const { client, seen } = scripted();
  await client.session({ token: "a\r\nb" }).rating(7);
  assert.equal(seen[0].headers["Feedshift-Session"], "damaged");
});

test("an id keeps all its digits or is refused, and cannot change the path", async () => {
  const { client, seen } = scripted();
  const session = client.session();
  await session.save(follow(2n ** 63n - 1n));
  assert.equal(seen[0].events[0].actor, "9223372036854775807");
  await assert.rejects(session.save(follow(2 ** 53)), /actor is too large for a number/);
  await assert.rejects(session.rating("../admin"), RangeError);
  assert.equal(seen.length, 1);
});

test("an entry can stand for its post", async () => {
  const { client, seen } = scripted();
  const post = { author: "1", id: "2", text: "not a field of a like" };
  await client.session().save({ actor: 3, id: 4, time: new Date(0), type: "like", post });
  assert.deepEqual(seen[0].events[0].post, { author: "1", id: "2" });
});

test("a post's comments come page by page, and entries can count them", async () => {
  const { client, seen } = scripted((_, number) => ({
    json: { items: [{ text: `comment ${number}` }], next: number === 1 ? "more" : null },
  }));
  const session = client.session({ includeLikes: true, includeComments: true });
  const texts = [];
  for await (const comment of session.comments({ author: 1, id: 2 })) {
    texts.push(comment.text);
  }
  await session.post({ author: 1, id: 2 });
  assert.deepEqual(texts, ["comment 1", "comment 2"]);
  assert.match(String(seen[1].url), /users\/1\/posts\/2\/comments\?cursor=more$/);
  assert.match(String(seen[2].url), /include=likes%2Ccomments$/);
});

test("positions count from the caller's first event", async () => {
  const problem = { detail: "event 1: bad", position: 1, also: [2], field: "user" };
  const { client } = scripted((_, number) => number === 2 && { status: 400, json: problem });
  await assert.rejects(client.session().saveAll(Array(10_003).fill(follow(1))), {
    message: "event 10001: bad",
    positions: [10_001, 10_002],
  });
});

test("a proxy's 404 does not mean that a post is absent", async () => {
  const { client } = scripted((_, number) => ({
    status: 404,
    text: number === 2 ? "<html>" : null,
  }));
  const session = client.session();
  assert.equal(await session.post({ author: 1, id: 1 }), null);
  await assert.rejects(session.post({ author: 1, id: 1 }), { status: 404 });
  assert.equal(session.token, "after-1");
});

test("a refresh reads every page and keeps the first one's top, or reloads after a 410", async () => {
  const replies = [
    { json: { entries: [3], top: "new", next: "on" } },
    { json: { entries: [2], top: "lower", next: null } },
    { json: { entries: [], next: null } },
    { status: 410 },
    { json: { entries: [4], top: "fresh", next: "more" } },
  ];
  const { client, seen } = scripted((_, number) => replies[number - 1]);
  const feed = client.session().homeFeed(1);
  assert.deepEqual(await feed.refresh("old"), { entries: [3, 2], top: "new" });
  assert.equal(seen[1].url.search, "?newer_than=old&cursor=on");
  assert.deepEqual(await feed.refresh("new"), { entries: [], top: "new" });
  const reloaded = replies[4].json;
  assert.deepEqual(await feed.refresh("new"), { entries: [4], top: "fresh", reloaded });
});

test("a client that is logged does not show its token", () => {
  assert.doesNotMatch(inspect(scripted().client, { depth: null }), /secret/);
});
