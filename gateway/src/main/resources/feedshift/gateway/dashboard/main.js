// Asks for the token, polls both data centers and redraws the page.

import { call, token } from "./api.js";
import { wireCommands } from "./commands.js";
import { DataCenter } from "./datacenter.js";
import { byId, element, ranges } from "./dom.js";
import { Panel } from "./panel.js";
import { plot } from "./plot.js";
import { Selection } from "./selection.js";

const STATUS_MS = 1000;
const NODES_MS = 3000;
const AUDIT_ROWS = 20;

const dcs = [new DataCenter("east"), new DataCenter("west")];
const selection = new Selection(render);
const panels = dcs.map((dc) => new Panel(dc, selection));

function render() {
  byId("selection").textContent = selection;
  byId("scope").hidden = !selection.isEmpty;
  panels.forEach((panel) => panel.render());
  byId("plots").replaceChildren(
    plot("Page p99, ms", "page_p99_ms", dcs),
    plot("Write ack p99, ms", "ack_p99_ms", dcs),
    plot("Store lag, ms", "lag_ms", dcs),
  );
  const audit = dcs.flatMap((dc) => (dc.status?.audit ?? []).map((entry) => ({ ...entry, dc: dc.name })));
  byId("audit").replaceChildren(...audit.sort((a, b) => b.time - a.time).slice(0, AUDIT_ROWS).map(auditRow));
}

function auditRow({ time, dc, action, shards, origin }) {
  const cell = (text, className = "") => element("td", className, text);
  const when = `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;
  return element("tr", "", cell(when), cell(dc, dc), cell(action), cell(ranges(shards) || "did nothing"), cell(origin));
}

/** Each data center has its own loops, so a silent one never holds up the other. */
async function poll(dc, path, periodMs, take) {
  while (token.get()) {
    try {
      take(await call(dc.name, path));
    } catch (failure) {
      if (failure.status === 401 || failure.status === 403) return signOut(failure.message);
      dc.failure = failure.message;
    }
    render();
    await new Promise((resolve) => setTimeout(resolve, periodMs));
  }
}

function watch() {
  byId("sign-in").hidden = true;
  byId("sign-out").hidden = false;
  document.querySelector("main").hidden = false;
  byId("panels").append(...panels.map((panel) => panel.root));
  wireCommands(dcs, selection);
  for (const dc of dcs) {
    poll(dc, "migration", STATUS_MS, (status) => dc.takeStatus(status));
    poll(dc, "nodes", NODES_MS, (nodes) => dc.takeNodes(nodes));
  }
  setInterval(render, STATUS_MS); // even if no call returns, the page must show that it is stale
  render();
}

function signOut(why) {
  token.forget();
  document.querySelector("main").hidden = true;
  byId("sign-out").hidden = true;
  byId("sign-in").hidden = false;
  byId("sign-in-error").textContent = why;
  byId("token").focus();
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const typed = byId("token").value.trim().replaceAll('"', "");
  if (!/^[!-~]+$/.test(typed)) return signOut("a token is plain ASCII, without spaces");
  token.set(typed);
  location.reload(); // nothing of an earlier token's polls survives
});
byId("sign-out").addEventListener("click", () => signOut(""));

if (token.get()) watch();
else signOut("");
