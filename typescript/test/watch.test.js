import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { follow, scripted } from "./scripted.js";

const limited = { timeout: 20_000 };

/** A client whose watches stay open. The first event of each has the number of its request. */
function watching(script = () => {}, options = {}, readyz = undefined) {
  const senders = [];
  const open = (number) =>
    new ReadableStream({
      start(body) {
        const send = (n) => body.enqueue(Buffer.from(`id: saw-${n}\ndata: {"n":${n}}\n\n`));
        senders.push(send);
        send(number);
      },
    });
  const answer = (request, number) =>
    script(request, number) ?? (request.headers.Accept ? { text: open(number) } : undefined);
  const { client, seen, hosts } = scripted(answer, options, readyz);
  const sessions = () => seen.map(({ headers }) => headers["Feedshift-Session"]);
  return { client, senders, sessions, hosts };
}

/** Gives a function that takes the watch's next number. */
function watch(context, session) {
  const leave = new AbortController();
  context.after(() => leave.abort());
  const events = session.watchCounters({ users: [1] }, leave.signal);
  return async () => (await events.next()).value.n;
}

test("a slow app gets the newest event", limited, async (context) => {
  const { client, senders } = watching();
  const next = watch(context, client.session());
  await next();
  [2, 3, 4].forEach(senders[0]);
  assert.equal(await next(), 4);
});

test("the session holds what its watch gave", limited, async (context) => {
  const { client, senders, sessions } = watching();
  const session = client.session({ token: "kept" });
  const next = watch(context, session);
  await next();
  assert.equal(session.token, "saw-1");

  senders[0](7);
  await next();
  await session.save(follow(1));
  assert.deepEqual(sessions(), ["kept", "saw-7"]);
  assert.equal(session.token, "after-2");
});

test("many watches keep the token short and drop no id", limited, async (context) => {
  const { client, senders, sessions } = watching();
  const session = client.session();
  const all = Array.from({ length: 20 }, () => watch(context, session));
  await Promise.all(all.map((next) => next()));
  senders.forEach((send, i) => void send(100 + i));
  const numbers = await Promise.all(all.map((next) => next()));
  await session.save(follow(1));
  const sent = sessions().map((token = "") => token.split("."));
  assert.ok(sent.every((parts) => parts.length <= 5));
  assert.ok(numbers.every((n) => sent.flat().includes(`saw-${n}`)));
});

test("an event of an answer from before the last call is read again", limited, async (context) => {
  const { client, senders, sessions } = watching();
  const session = client.session();
  const next = watch(context, session);
  await next();
  await session.save(follow(1));
  senders[0](2);
  assert.equal(await next(), 3);
  assert.equal(sessions()[2], "after-2");
  senders[1](9);
  assert.equal(await next(), 9);
});

test("a watch reports a lost session once", limited, async (context) => {
  const lost = { status: 409, json: { field: "Feedshift-Session" } };
  const { client, sessions } = watching((_, number) => (number === 1 ? lost : undefined));
  const session = client.session({ token: "lost" });
  await assert.rejects(watch(context, session), { status: 409, lossReport: "lost " });
  await watch(context, session)();
  assert.deepEqual(sessions(), ["lost", "after-1"]);
});

test("a watch leaves a fallback once a near gateway is ready", limited, async (context) => {
  let readiness = 503;
  const script = (_, number) => (number === 1 ? { status: 503 } : undefined);
  const { client, hosts, sessions } = watching(
    script,
    { fallbacks: ["http://f"] },
    () => readiness,
  );
  const next = watch(context, client.session());
  await next();
  readiness = 200;
  await next();
  assert.equal(hosts(), "afa");
  assert.equal(sessions()[2], "saw-2");
});

for (const outage of [{ status: 503 }, { freezes: true }]) {
  test(
    `a watch holds up no write, and ends with its signal: ${JSON.stringify(outage)}`,
    limited,
    async () => {
      const { client } = watching(({ headers }) => (headers.Accept ? outage : undefined));
      const session = client.session();
      const leave = new AbortController();
      const next = session.watchCounters({ users: [1] }, leave.signal).next();
      await sleep(10);
      await session.save(follow(1));
      leave.abort();
      assert.deepEqual(await next, { done: true, value: undefined });
    },
  );
}
