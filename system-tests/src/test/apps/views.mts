import { Feedshift } from "feedshift-client";

const { FEEDSHIFT_URL: url = "", FEEDSHIFT_TOKEN: token = "" } = process.env;
const session = new Feedshift({ gateways: [url], token }).session({ includeLikes: true });
const [time, post] = [new Date(), { author: 1, id: 1 }];
await session.saveAll([
  { actor: 1, id: 1, time, type: "checkin", restaurant: 7 },
  { actor: 2, id: 1, time, type: "follow", user: 1 },
  { actor: 2, id: 2, time, type: "like", post },
  { actor: 2, id: 3, time, type: "like", post },
]);
for await (const entry of session.homeFeed(2)) {
  console.log(`${entry.likers} ${entry.liked}`);
}
for (const list of [session.likers(post), session.followers(1), session.following(2)]) {
  for await (const { user } of list) {
    console.log(user);
  }
}
console.log(`${(await session.totals({ users: [1] })).users[1]?.followers} follower`);
const page = await new Feedshift({ gateways: [url], token }).stream("start", {
  types: ["checkin"],
  waitSeconds: 5,
});
console.log(`streamed a ${page.events[0]?.type}`);
for await (const { restaurants } of session.watchCounters({ restaurants: [99] })) {
  console.log(`watched ${restaurants[99]?.checkins}`);
  if (restaurants[99]?.checkins === 1) {
    break;
  }
  await session.save({ actor: 99, id: 1, time, type: "checkin", restaurant: 99 });
}
await session.saveAll([
  { actor: 2, id: 4, time, type: "mute", user: 3 },
  { actor: 2, id: 5, time, type: "block", user: 1 },
]);
for (const list of [session.mutes(2), session.blocks(2)]) {
  for await (const { user } of list) {
    console.log(`restricted ${user}`);
  }
}
const talker = new Feedshift({ gateways: [url], token }).session({ viewer: 5, includeComments: true });
await talker.saveAll([
  { actor: 5, id: 1, time, type: "comment", post, text: "Agreed" },
  { actor: 5, id: 2, time, type: "comment", post: { author: 5, id: 1 }, text: "Still" },
  { actor: 5, id: 3, time, type: "comment", post, text: "Spam" },
  { actor: 5, id: 4, time, type: "hide", post: { author: 5, id: 3 }, by: 9n },
]);
for await (const comment of talker.comments(post)) {
  console.log(`${comment.text}: ${comment.comments} reply`);
}
const reply = await talker.comment({ author: 5, id: 2 });
console.log(`${reply?.post?.author} ${await talker.comment({ author: 5, id: 3 })}`);
await talker.saveAll([{ actor: 5, id: 5, time, type: "close" }]);
console.log(`closed ${await talker.comment({ author: 5, id: 1 })}`);
