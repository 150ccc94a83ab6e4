import { type Event, Feedshift, RefusedError } from "feedshift-client";

const { FEEDSHIFT_URL: east = "", WEST: west = "", FEEDSHIFT_TOKEN: token = "" } = process.env;
const actor = BigInt(process.env.AUTHOR ?? "");
const inEast = new Feedshift({ gateways: [process.env.STOPPED ?? "", east], token });
const inWest = new Feedshift({ gateways: [west], token });
const time = new Date();

function review(id: number, rating = 4): Event {
  return { actor, id, time, type: "review", restaurant: actor, rating, text: `Dosa ${id} 🍛` };
}

const batcher = inEast.batcher();
const saved = Array.from({ length: 120 }, (_, id) => batcher.add(review(id)));
const refused = [review(120, 9), review(0, 1)].map((event) =>
  batcher.add(event).catch((error) => error instanceof RefusedError && error.field),
);
console.log(`refused: ${await Promise.all(refused)}`);

const session = inWest.session({ token: (await Promise.all(saved)).at(-1) });
let entries = 0;
for await (const _ of session.postsBy(actor)) {
  entries++;
}
const counters = await session.counters({ users: [actor] });
const { stars } = await session.rating(actor);
console.log(`${entries} entries, ${counters.users[`${actor}`]?.reviews} reviews, ${stars} stars`);

const feed = session.homeFeed(actor, { pageSize: 2 });
const { top } = await feed.page();
const posts = [1, 2].map((id) => ({ author: actor, id }));
const receipt = await session.saveAll([
  ...[0, 201, 202, 203].map((id) => review(id)),
  { actor, id: 300, time, type: "delete", post: posts[0] },
  { actor, id: 301, time, type: "follow", user: actor * 2n },
]);
console.log(JSON.stringify(receipt));
console.log(`new: ${(await feed.refresh(top)).entries.map((entry) => entry.id)}`);
const texts = (await session.posts(posts)).map((entry) => entry?.text?.length ?? "none");
console.log(`${await session.post(posts[0])} ${texts} ${await session.follows(actor, actor * 2n)}`);
console.log(`no view: ${await session.totals({ users: [actor] }).catch((error) => error.status)}`);
