import assert from "node:assert/strict";
import { test } from "node:test";
import { scripted } from "./scripted.js";

test("a watch that breaks off goes on with the session of its last whole event", async () => {
  const texts = [
    'id: one\ndata: {"n":1}\n\n:\n\nid: cut\ndata: {"n":',
    'id: two\ndata: {"n":2,"behind":4}\n\n',
  ];
  const { client, seen } = scripted((_, number) => ({ text: texts[number - 1] }));
  const events = [];
  for await (const event of client.session({ token: "kept" }).watchCounters({ users: [1] })) {
    if (events.push(event) === 2) {
      break;
    }
  }
  assert.deepEqual(events, [{ n: 1 }, { n: 2, behind: 4 }]);
  const sessions = seen.map(({ headers }) => headers["Feedshift-Session"]);
  assert.deepEqual(sessions, ["kept", "one"]);
});

test("a refused watch throws", async () => {
  const { client } = scripted(() => ({ status: 401, json: { detail: "the token is wrong" } }));
  await assert.rejects(client.session().watchCounters({}).next(), /the token is wrong/);
});

test("a call for the stream may outlast an attempt's time, and asks one gateway", async () => {
  const slow = () => new Promise((resolve) => setTimeout(resolve, 300, { json: { more: false } }));
  const options = { gateways: ["http://a", "http://b"], attemptTimeoutMs: 50 };
  const { client, seen } = scripted(slow, options);
  await client.stream("now", { types: ["like", "review"], part: [1, 3], waitSeconds: 5 });
  const calls = seen.filter(({ url }) => url.pathname === "/v1/stream");
  assert.deepEqual(
    calls.map(({ url }) => Object.fromEntries(url.searchParams)),
    [{ after: "now", types: "like,review", part: "1/3", wait: "5" }],
  );
});

test("a stream goes where its position is, and later reads include what it heard", async () => {
  const lacking = { status: 503, json: { field: "after" }, headers: { "Feedshift-Ready": "true" } };
  const replies = [lacking, {}, {}, { status: 409 }];
  const options = { fallbacks: ["http://f"] };
  const { client, seen, hosts } = scripted((_, number) => replies[number - 1], options);
  await client.stream("abroad");
  await client.session({ token: "own" }).rating(7);
  await assert.rejects(client.session().rating(7), { status: 409 });
  await client.session({ token: "own" }).rating(7);
  assert.equal(hosts(), "afaaa");
  const sessions = seen.slice(2).map(({ headers }) => headers["Feedshift-Session"]);
  assert.deepEqual(sessions, ["own.after-2", "after-2", "own"]);
});
