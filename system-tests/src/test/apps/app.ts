// An app on the generated TypeScript client, which GeneratedClientsIT runs.

import { AdminApi, Configuration, ReadApi, WriteApi } from "./index";

declare const process: { env: Record<string, string> };

async function main() {
  const { GATEWAY, TOKEN, AUTHOR: author } = process.env;
  const settings = new Configuration({ basePath: GATEWAY, accessToken: TOKEN });
  const time = Date.now();
  const receipt = await new WriteApi(settings).saveEvents({
    event: [
      { id: "1", actor: author, time, type: "review", restaurant: author, rating: 5, text: "Best dosa" },
      { id: "2", actor: author, time, type: "like", post: { author, id: "1" } },
    ],
  });
  console.log(`saved ${receipt.saved}`);

  const reads = new ReadApi(settings);
  for (const entry of (await reads.homeFeed({ user: author })).entries) {
    console.log(`${entry.author}: ${entry.text}, ${entry.counters.post.likes} like`);
  }
  console.log(`reviews ${(await reads.counters({ users: [author], viewer: author })).users[author].reviews}`);
  console.log(`shards ${(await new AdminApi(settings).migrationStatus()).shards.length}`);
}

main();
