import assert from "node:assert/strict";
import { test } from "node:test";
import { UnavailableError } from "../dist/index.js";
import { follow, scripted } from "./scripted.js";

const TWO_SIDES = { gateways: ["http://a", "http://b"], fallbacks: ["http://z"] };
const times = (count, make) => Array.from({ length: count }, (_, index) => make(index));

async function read(client, count) {
  for (let i = 0; i < count; i++) {
    await client.session().rating(7);
  }
}

test("failed gateways are tried last, and the other side only when the near ones fail", async () => {
  const { client, hosts } = scripted(({ url }) => url.host !== "z" && { status: 502 }, TWO_SIDES);
  await read(client, 2);
  assert.equal(hosts(), "abzz");
});

test("after a ready gateway's 503, a read leaves its side only for its session", async () => {
  for (const [field, expected] of [
    ["", "ab"],
    ["Feedshift-Session", "abz"],
  ]) {
    const refusal = { status: 503, headers: { "Feedshift-Ready": "1" }, json: { field } };
    const { client, hosts } = scripted(() => refusal, { ...TWO_SIDES, retryForMs: 0 });
    await assert.rejects(read(client, 1), UnavailableError);
    assert.equal(hosts(), expected);
  }
});

test("a 429 goes to no other gateway, and its Retry-After counts against the time", async () => {
  const refusal = { status: 429, headers: { "Retry-After": "9" }, json: { detail: "too many" } };
  const { client, hosts } = scripted(() => refusal, { ...TWO_SIDES, retryForMs: 8000 });
  await assert.rejects(client.session().save(follow(1)), /too many/);
  assert.equal(hosts(), "a");
});

test("an untrusted certificate fails at once", async () => {
  const cause = Object.assign(new Error("unable"), { code: "UNABLE_TO_VERIFY_LEAF_SIGNATURE" });
  const fail = () => Promise.reject(new TypeError("fetch failed", { cause }));
  const { client, hosts } = scripted(fail, TWO_SIDES);
  await assert.rejects(read(client, 1), /NODE_EXTRA_CA_CERTS/);
  assert.equal(hosts(), "abz");
});

test("each kind of request goes to the gateways that ask for it", async () => {
  const says = {
    a: { "Feedshift-Serves": "writes" },
    b: { "Feedshift-Serves": "reads", "Feedshift-Avoid": "starved" },
    c: { "Feedshift-Serves": "reads" },
  };
  const gateways = Object.keys(says).map((host) => `http://${host}/prefix/`);
  const { client, seen } = scripted(({ url }) => ({ headers: says[url.host] }), { gateways });
  await Promise.all(times(3, () => client.session().save(follow(1))));
  await read(client, 3);
  await client.session().save(follow(1));
  const calls = seen.slice(3).filter(({ url }) => url.pathname.startsWith("/prefix/v1/"));
  assert.equal(calls.map(({ url }) => url.host).join(""), "ccca");
});

test("writes follow the weights, also to gateways that are meant for reads", async () => {
  const says = {
    a: { "Feedshift-Serves": "writes", "Feedshift-Weights": "reads=0, writes=0" },
    b: { "Feedshift-Serves": "reads", "Feedshift-Weights": "reads=100, writes=100" },
    c: { "Feedshift-Serves": "reads", "Feedshift-Weights": "reads=100, writes=20" },
  };
  const gateways = Object.keys(says).map((host) => `http://${host}/`);
  const { client, seen } = scripted(({ url }) => ({ headers: says[url.host] }), { gateways });
  await Promise.all(times(3, () => client.session().save(follow(1))));
  for (let i = 0; i < 1000; i++) {
    await client.session().save(follow(1));
  }
  const writes = seen.slice(3).filter(({ url }) => url.pathname === "/v1/events");
  const at = (host) => writes.filter(({ url }) => url.host === host).length;
  assert.equal(at("a"), 0);
  assert.ok(at("c") > 40 && at("c") < 250, `c took ${at("c")}`);
});

test("a frozen gateway does not hold a read until its timeout", async () => {
  let thaw;
  const frozen = new Promise((resolve) => {
    thaw = resolve;
  });
  const { client, seen } = scripted((_, number) => number === 41 && frozen, TWO_SIDES);
  await read(client, 41);
  thaw();
  assert.deepEqual(new Set(seen.slice(40).map(({ url }) => url.host)), new Set("ab"));
});

for (const [trouble, reply] of [
  ["a proxy's 413", { status: 413, text: "<html>" }],
  ["a timeout", { freezes: true }],
]) {
  test(`after ${trouble}, a write goes on in smaller requests and in order`, async () => {
    const fits = ({ bytes }) => bytes < 40_000;
    const { client, seen } = scripted((it) => !fits(it) && reply, { attemptTimeoutMs: 20 });
    const receipt = await client.session().saveAll(times(2000, (id) => follow(1, id)));
    assert.equal(receipt.saved, 2000);
    const ids = seen.filter(fits).flatMap(({ events }) => events.map(({ id }) => id));
    assert.deepEqual(ids, times(2000, String));
  });
}

test("a call stays near if a gateway that has failed is ready again", async () => {
  let down = "a";
  const status = (host) => (host === down ? 502 : 200);
  const { client, hosts } = scripted(
    ({ url }) => ({ status: status(url.host) }),
    TWO_SIDES,
    status,
  );
  await read(client, 1);
  down = "b";
  await read(client, 2);
  assert.equal(hosts(), "abbaa");
});

test("a ready gateway gets one more try before a call goes abroad", async () => {
  const options = { ...TWO_SIDES, gateways: ["http://a"] };
  const fails = (_, number) => [1, 3, 4].includes(number) && { status: 502 };
  const { client, hosts } = scripted(fails, options, () => 200);
  await read(client, 2);
  assert.equal(hosts(), "aaaaz");
});

test("calls do not each wait for a silent side", { timeout: 20_000 }, async () => {
  const fails = ({ url }) => url.host !== "z" && { status: 502 };
  const { client, hosts } = scripted(fails, TWO_SIDES, () => new Promise(() => {}));
  await read(client, 100);
  assert.equal(hosts(), `ab${"z".repeat(100)}`);
});

test("a second gateway's word that a post is deleted ends the read", async () => {
  const replies = { 41: { freezes: true }, 42: { status: 410 } };
  const { client } = scripted((_, n) => replies[n], { ...TWO_SIDES, attemptTimeoutMs: 2000 });
  await read(client, 40);
  assert.equal(await client.session().post({ author: 1, id: 2 }), null);
});

test("what a refused attempt saved is no duplicate, even if requests then shrink", async () => {
  const replies = [
    { status: 429, json: { saved: 3 } },
    { status: 413, text: "<html>" },
    { json: { saved: 0, duplicates: 2 } },
    { json: { saved: 0, duplicates: 2 } },
  ];
  const { client } = scripted(() => replies.shift());
  const receipt = await client.session().saveAll(times(4, (id) => follow(1, id)));
  assert.deepEqual(receipt, { saved: 3, duplicates: 1, conflicts: [] });
});

for (const [length, reply] of [
  [50_000, { status: 413, text: "<html>" }],
  [2_000_000, { status: 502, text: "<html>" }],
]) {
  test(`an event of ${length} bytes that cannot be sent fails alone`, async () => {
    const saved = { headers: { "Feedshift-Chains": "continued" } };
    const { client } = scripted(({ bytes }) => (bytes > 40_000 ? reply : saved), { retryForMs: 0 });
    const events = [follow(1), { ...follow(2), text: "x".repeat(length) }, follow(3)];
    const batcher = client.batcher();
    const outcomes = await Promise.allSettled(events.map((event) => batcher.add(event)));
    assert.deepEqual(
      outcomes.map(({ status, reason }) => reason?.status ?? status),
      ["fulfilled", 413, "fulfilled"],
    );
    await assert.rejects(client.session().saveAll(events), { status: 413, positions: [1] });
  });
}

test("a failover tries each silent gateway once", async (context) => {
  let now = 0;
  context.mock.method(performance, "now", () => now);
  const { client, hosts } = scripted(({ url }) => {
    if (url.host !== "z") {
      now += 10_001;
      throw new Error("no answer");
    }
  }, TWO_SIDES);
  await client.session().save(follow(1));
  await client.session().save(follow(2));
  assert.equal(hosts(), "abzz");
});

test("a proxy's timeout is repeated in smaller requests", async () => {
  const { client, seen } = scripted((_, number) =>
    number === 1 ? { status: 408, text: "<h1>Too slow</h1>" } : {},
  );
  assert.equal((await client.session().saveAll(times(1000, follow))).saved, 1000);
  assert.ok(seen.length > 2);
});
