import { Feedshift } from "../dist/index.js";

export const follow = (actor, id = 1) => ({ actor, id, time: 0, type: "follow", user: 9 });

/**
 * A client whose gateways answer as `script` says for each request. Whatever the script leaves out
 * is a success, and the nth answer's session is `after-n`. `readyz` answers that path, which is no
 * part of the script.
 */
export function scripted(script = () => {}, options = {}, readyz = () => 503) {
  const seen = [];
  async function fetch(url, { headers, body, signal }) {
    if (url.endsWith("/readyz")) {
      return new Response("", { status: await readyz(new URL(url).host) });
    }
    const text = new TextDecoder().decode(body);
    const events = text.split("\n").filter(Boolean).map(JSON.parse);
    const request = { url: new URL(url), headers, events, bytes: text.length };
    const number = seen.push(request);
    const reply = (await script(request, number)) ?? {};
    if (reply.freezes) {
      const keepsNodeRunning = setInterval(() => {}, 1000);
      await new Promise((resolve) => signal.addEventListener("abort", resolve));
      clearInterval(keepsNodeRunning);
      throw signal.reason;
    }
    const json = reply.json ?? { saved: events.length, duplicates: 0 };
    return new Response(reply.text ?? JSON.stringify(json), {
      status: reply.status ?? 200,
      headers: reply.text ? {} : { "Feedshift-Session": `after-${number}`, ...reply.headers },
    });
  }
  const client = new Feedshift({ gateways: ["http://a"], token: "secret", fetch, ...options });
  return { client, seen, hosts: () => seen.map(({ url }) => url.host).join("") };
}
