import assert from "node:assert/strict";
import { test } from "node:test";
import { Chains } from "../dist/chains.js";
import { HeldToken } from "../dist/held-token.js";
import { RefusedTokens } from "../dist/refused-tokens.js";
import { follow, scripted } from "./scripted.js";

const text = (token) => HeldToken.parse(token).text;

/** What another process makes of a 409 for that token. */
const reportOf = (token, headers = {}) =>
  scripted(() => ({ status: 409, headers }))
    .client.session({ token })
    .rating(7)
    .catch((refusal) => refusal.lossReport);

test("an invalid or conflicting event fails only its own promise", async () => {
  const replies = [
    { status: 400, json: { detail: "event 1: bad", position: 1, also: [3] } },
    { status: 409, json: { saved: 2, duplicates: 0, conflicts: [1] } },
  ];
  const { client, seen } = scripted((_, number) => replies[number - 1]);
  const batcher = client.batcher();
  const outcomes = Promise.allSettled([0, 1, 2, 3, 4, -5].map((it) => batcher.add(follow(it))));
  await batcher.flush();
  assert.equal(seen.length, 2);
  assert.deepEqual(
    (await outcomes).map(({ value, reason }) =>
      value ? text(value) : (reason.status ?? reason.name),
    ),
    ["after-2", 400, 409, 400, "after-2", "RangeError"],
  );
});

test("a valid type that an older gateway refuses waits for the upgrade", async () => {
  const { client } = scripted(() => ({ status: 400, json: { position: 0, field: "type" } }));
  const batcher = client.batcher();
  await assert.rejects(batcher.add({ ...follow(1), type: "mute" }), { status: 501 });
  await assert.rejects(batcher.add({ ...follow(1), type: "mtue" }), { status: 400 });
});

test("an answer that lacks the chains gives no token", async () => {
  const batcher = scripted().client.batcher();
  assert.equal(text(await batcher.add(follow(1))), "after-1");
  await assert.rejects(batcher.add(follow(1)), /Feedshift-Chains/);
});

test("a loss is in an actor's tokens until their own read has reported it", async () => {
  const { client } = scripted(({ events }, number) => ({
    status: events.length > 0 ? 200 : 409,
    headers: { "Feedshift-Chains": number === 3 ? "lost" : "continued" },
  }));
  const batcher = client.batcher();
  const saveAll = (actors) => Promise.all(actors.map((actor) => batcher.add(follow(actor))));
  const [token] = await saveAll([1, 2, 3]);
  client.noteLossHeard(2n, await reportOf(token));
  await assert.rejects(client.session({ token }).homeFeed(1).page(), { status: 409 });
  assert.deepEqual((await saveAll([1, 2, 3, 4])).map(text), [
    "after-3",
    "after-3",
    "after-3.after-1",
    "after-3",
  ]);
});

/** Reads succeed until `lose` is called. The next write then finds its chain lost. */
function losing() {
  let isLost = false;
  const { client } = scripted(({ events }) => ({
    status: isLost && events.length === 0 ? 409 : 200,
    headers: {
      "Feedshift-Chains": isLost ? "lost" : "continued",
      ...(events.length === 0 && { "Feedshift-Session": "same-cut" }),
    },
  }));
  const batcher = client.batcher();
  const saveAll = (actors) => Promise.all(actors.map((actor) => batcher.add(follow(actor))));
  const lose = () => {
    isLost = true;
  };
  const areOwed = async (actors) =>
    (await saveAll(actors)).map((token) => text(token).includes("."));
  return { client, saveAll, lose, areOwed };
}

const refuses = (read) => assert.rejects(read, { status: 409 });

test("a friend's refusal ends only the friend's loss", async () => {
  const { client, saveAll, lose, areOwed } = losing();
  const [token] = await saveAll([1, 2, 3, 4]);
  lose();
  await refuses(client.session({ token }).homeFeed(2).page());
  client.noteLossHeard(1, token);
  await refuses(client.session({ token }).follows(3, 1));
  await refuses(client.session({ token }).following(4).page());
  assert.deepEqual(await areOwed([1, 2, 3, 4]), [false, true, true, true]);
});

/** Users 1 to 3 lose one request. Two reads with no viewer are refused, and the app names user 1. */
async function isUser2OwedAfter({ feedReader, ratingReader }) {
  const { client, saveAll, lose, areOwed } = losing();
  const tokens = await saveAll([1, 2, 3]);
  const sessionOf = (user) => client.session({ token: tokens[user - 1] });
  lose();
  await refuses(sessionOf(feedReader).homeFeed(2).page());
  await refuses(sessionOf(ratingReader).rating(7));
  client.noteLossHeard(1, tokens[0]);
  return (await areOwed([2]))[0];
}

test("a note leaves what another user heard from their own home feed", async () => {
  assert.equal(await isUser2OwedAfter({ feedReader: 2, ratingReader: 1 }), false);
});

// Only the marks in the tokens tell these calls from those of the test above.
test("a note may report an earlier read of a friend's home feed", async () => {
  assert.equal(await isUser2OwedAfter({ feedReader: 1, ratingReader: 3 }), true);
});

test("a friend's read of a home feed hides no loss before its note", async () => {
  const { client, saveAll, lose, areOwed } = losing();
  const [token] = await saveAll([1, 2]);
  lose();
  await refuses(client.session({ token }).homeFeed(2).page());
  assert.deepEqual(await areOwed([2]), [true]);
});

test("a refusal of a borrowed token does not end its owner's loss", async () => {
  const { client, saveAll, lose, areOwed } = losing();
  const [token] = await saveAll([1]);
  lose();
  await refuses(client.session({ token }).rating(7));
  client.noteLossHeard(2, token);
  await refuses(client.session({ token, viewer: 3 }).rating(7));
  assert.deepEqual(await areOwed([1]), [true]);
});

test("a refusal of a renewed token counts, but only for its known reader", async () => {
  const { client, saveAll, lose, areOwed } = losing();
  const tokens = {};
  for (const user of [1, 2, 3, 4, 5]) {
    const [token] = await saveAll([user]);
    const session = client.session({ token, viewer: user });
    await session.rating(7);
    tokens[user] = session.token;
    assert.equal(text(session.token), "same-cut");
  }
  lose();
  await refuses(client.session({ token: tokens[2] }).homeFeed(2).page());
  client.noteLossHeard(1, await reportOf(tokens[1]));
  await refuses(client.session({ token: "another", viewer: 3 }).rating(7));
  await refuses(client.session({ token: tokens[4] }).rating(7));
  await refuses(client.session({ token: tokens[1] }).homeFeed(5).page());
  assert.deepEqual(await areOwed([1, 2, 3, 4, 5]), [false, false, true, true, true]);
});

// The gateway's JoinedSessionsTest and the Java client's tests have the same marks.
test("a mark names any actor, and a damaged one is left to the gateway", () => {
  const marks = [
    [0n, "AQIAAAAYOgTC"],
    [51n, "AQJmAADCt5Q1"],
    [2n ** 63n - 1n, "AQKBgICAEAAAprBmEA"],
    [2n ** 62n, "AQL___________8BAACWb8Jp"],
  ];
  for (const [actor, mark] of marks) {
    const token = new HeldToken("a.b", `${actor}`);
    assert.equal(`${token}`, `a.b.${mark}`);
    assert.deepEqual(HeldToken.parse(`a.b.${mark}`), token);
    for (const other of [mark, `.${mark}`, `a.${mark}A`, "a.", "a.%", ""]) {
      assert.deepEqual(HeldToken.parse(other), new HeldToken(other));
    }
  }
});

/** A batcher's process and a reader's. Every write finds its chain as `cluster.chains` says. */
function twoProcesses() {
  const cluster = { history: "first", chains: "lost" };
  const script = ({ events }) => ({
    status: events.length > 0 ? 200 : 409,
    headers: { "Feedshift-Chains": cluster.chains, "Feedshift-History": cluster.history },
  });
  const { client } = scripted(script);
  const batcher = client.batcher();
  const save = () => batcher.add(follow(1));
  const report = (token) => reportOf(token, { "Feedshift-History": cluster.history });
  return { cluster, client, save, report };
}

test("a note from another process counts for no later restore", async () => {
  for (const [atRead, atNote, atWrite, isOwed] of [
    ["first", "first", "first", false],
    ["first", "first", "second", true],
    ["first", "second", "second", true],
    ["second", "second", "second", false],
    ["", "second", "second", true],
  ]) {
    const { cluster, client, save, report } = twoProcesses();
    const token = await save();
    cluster.history = atRead;
    const lossReport = await report(token);
    cluster.history = atNote;
    client.noteLossHeard(1, lossReport);
    cluster.history = atWrite;
    assert.equal(text(await save()).includes("."), isOwed, `${[atRead, atNote, atWrite]}`);
  }
});

test("a late note is not taken for a friend's later refusal of the same token", async () => {
  const { cluster, client, save, report } = twoProcesses();
  const token = await save();
  const lossReport = await report(token);
  cluster.history = "second";
  await refuses(client.session({ token, viewer: 2 }).rating(7));
  client.noteLossHeard(1, lossReport);
  assert.match(text(await save()), /\./);
});

test("a note of another history costs one more 409, and no further one", async () => {
  const { cluster, client, save, report } = twoProcesses();
  client.noteLossHeard(1, await report(await save()));
  cluster.history = "second";
  const token = await save();
  assert.match(text(token), /\./);
  Object.assign(cluster, { history: "after a restart", chains: "continued" });
  client.noteLossHeard(1, await report(token));
  assert.doesNotMatch(text(await save()), /\./);
});

/** Two data centers that can lose their latest writes. A token is the number of a write. */
class Model {
  refused = new RefusedTokens();
  chains = new Chains(this.refused);
  writes = [];
  tokens = new Map();
  /** The actors who have lost a write, and have had no read refused since. */
  untold = new Set();
  /** A side calls the other's chain lost only once it holds what is left, which is then safe. */
  mirrored = [0, 0];
  restores = 0;

  write(side, actors) {
    const heads = this.chains.heads().split(",").filter(Boolean);
    const fates = heads
      .map((head) => this.writes[head])
      .map((last) => (last.isLost ? "lost" : last.side === side ? "continued" : "open"));
    const lost = [...fates.keys()].filter((index) => fates[index] === "lost");
    const succeeded = lost.filter((index) => this.writes[heads[index]].side === side);
    if (succeeded.length < lost.length) {
      this.mirrored[1 - side] = this.writes.length;
    }
    const headers = new Headers({
      "Feedshift-History": this.restores,
      "Feedshift-Succeeds": succeeded.join(","),
      "Feedshift-Session": this.writes.push({ side, actors }) - 1,
      "Feedshift-Chains": fates.join(","),
    });
    for (const [actor, token] of this.chains.saved(headers, new Set(actors))) {
      this.tokens.set(actor, token);
    }
  }

  lose(side, count, goesDeeper = false) {
    const unsafe = this.writes.slice(goesDeeper ? this.mirrored[side] : 0);
    const latest = unsafe.filter((write) => write.side === side).slice(-count);
    this.restores++;
    const first = goesDeeper ? 0 : latest.findLastIndex((it) => it.isLost) + 1;
    for (const write of latest.slice(first).filter((it) => !it.isLost)) {
      write.isLost = true;
      for (const actor of write.actors) {
        this.untold.add(actor);
      }
    }
  }

  partsOf(actor) {
    return (this.tokens.get(actor)?.split(".") ?? []).map((part) => this.writes[part]);
  }

  /** Says whether the read was refused. */
  read(actor) {
    const isRefused = this.partsOf(actor).some((write) => write.isLost);
    if (isRefused) {
      const headers = new Headers({ "Feedshift-History": this.restores });
      this.refused.add(new HeldToken(this.tokens.get(actor), actor), actor, headers);
      this.untold.delete(actor);
    }
    return isRefused;
  }
}

test("no order of writes, losses and reads hides a loss or ties an actor to a side", () => {
  tryRandomOrders(false);
});

test("nor does a second loss that goes deeper than the first", () => {
  tryRandomOrders(true);
});

function tryRandomOrders(goesDeeper) {
  for (let seed = 1; seed <= 300; seed++) {
    let state = seed;
    const random = (bound) => {
      state = (state * 48271) % 2147483647;
      return state % bound;
    };
    const model = new Model();
    for (let step = 0; step < 200; step++) {
      const [action, side, actors] = [random(8), random(2), [`${random(30)}`, `${random(30)}`]];
      if (action === 0) {
        model.lose(side, 1 + random(goesDeeper ? 30 : 3), goesDeeper);
      } else if (action < 4) {
        model.read(actors[0]);
      } else {
        model.write(side, actors);
        for (const actor of actors) {
          const parts = model.partsOf(actor);
          const own = model.writes.filter((write) => write.actors.includes(actor));
          const where = `seed ${seed}, step ${step}`;
          assert(!model.untold.has(actor) || parts.some((part) => part.isLost), where);
          const isOwnSide = (part) => own.some((write) => write.side === part.side);
          assert(
            parts.every((part) => part.isLost || isOwnSide(part)),
            where,
          );
        }
      }
    }
  }
}

test("an actor whom the batcher has forgotten is told of a loss once", () => {
  const model = new Model();
  model.write(0, ["0"]);
  model.write(
    0,
    Array.from({ length: 300_000 }, (_, actor) => `${actor + 1}`),
  );
  model.lose(0, 2);
  model.write(0, ["0"]);
  assert.equal(model.read("0"), true);
  model.write(0, ["0"]);
  assert.equal(model.read("0"), false);
});

const NEEDS_ARCHIVE = { status: 503, json: { detail: "not confirmed (needs_archive)" } };
const CONTINUED = { headers: { "Feedshift-Chains": "continued" } };
const fresh = (actor) => ({ ...follow(actor, 2), time: Date.now() });
const hasOld = ({ events }) => events.some(({ time }) => time === 0);

test("a 429 for a partly saved write can name the archive too", async () => {
  const refusal = { ...NEEDS_ARCHIVE, status: 429 };
  const { client } = scripted((request) => (hasOld(request) ? refusal : CONTINUED), {
    retryForMs: 0,
  });
  const batcher = client.batcher();
  const outcomes = await Promise.allSettled([batcher.add(follow(1)), batcher.add(fresh(2))]);
  assert.deepEqual(
    outcomes.map(({ status }) => status),
    ["rejected", "fulfilled"],
  );
});

test("an event that needs the archive holds up only its own actor", async () => {
  let isDown = true;
  const { client, seen } = scripted(
    (request) => (isDown && hasOld(request) ? NEEDS_ARCHIVE : CONTINUED),
    { retryForMs: 10_000 },
  );
  const batcher = client.batcher();
  const old = batcher.add(follow(1));
  await batcher.add(fresh(2));
  const behind = batcher.add(fresh(1));
  await batcher.add(fresh(3));
  const names = ({ events }) => events.map(({ actor, id }) => `${actor}:${id}`);
  assert.ok(!seen.flatMap(names).includes("1:2"));
  isDown = false;
  await batcher.flush();
  assert.deepEqual(names(seen.at(-1)), ["1:1", "1:2"]);
  assert.deepEqual([await old, await behind].map(text), Array(2).fill(`after-${seen.length}`));
});

test("it sends nobody to the other data center", async () => {
  const refusal = { ...NEEDS_ARCHIVE, headers: { "Feedshift-Ready": "true" } };
  const { client, hosts } = scripted(
    (request) => (request.url.host === "a" && hasOld(request) ? refusal : CONTINUED),
    { fallbacks: ["http://b"], retryForMs: 0 },
  );
  const batcher = client.batcher();
  const outcomes = await Promise.allSettled([batcher.add(follow(1)), batcher.add(fresh(2))]);
  assert.match(hosts(), /^a+$/);
  assert.match(outcomes[0].reason.message, /needs_archive/);
  assert.equal(outcomes[1].status, "fulfilled");
});

test("it fails alone if the archive stays down", async () => {
  const script = (request) => (hasOld(request) ? NEEDS_ARCHIVE : CONTINUED);
  const batcher = scripted(script, { retryForMs: 200 }).client.batcher();
  const old = assert.rejects(batcher.add(follow(1)), { name: "UnavailableError" });
  await batcher.add(fresh(2));
  await Promise.all([old, batcher.add(fresh(1))]);
});
