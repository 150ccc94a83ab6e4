// Asks for the token, polls both data centers and redraws the page.

import { call, pollOnce, token } from "./api.js";
import { AuditTrail } from "./audit.js";
import { reviseOutcomes, wireCommands } from "./commands.js";
import { DataCenter } from "./datacenter.js";
import { byId, element } from "./dom.js";
import { findings } from "./findings.js";
import { Panel } from "./panel.js";
import { renderPlots } from "./plot.js";
import { Selection } from "./selection.js";

const STATUS_MS = 1000;
const HISTORY_MS = 2000;
const NODES_MS = 3000;
/** One listing asks every node, so a large data center is listed less often. */
const MS_PER_NODE = 20;
const TONES = ["bad", "warn", "good"];

const dcs = [new DataCenter("east"), new DataCenter("west")];
const selection = new Selection(render);
const panels = dcs.map((dc) => new Panel(dc, selection));
const audit = new AuditTrail(dcs);

function render() {
  if (!token.get()) return;
  reviseOutcomes();
  for (const dc of dcs) dc.isAbandoned = dcs.some((other) => other.status?.abandoned === dc.name && (dc.isStale || !other.isStale));
  const resharded = dcs.filter((dc) => dc.status?.reshard);
  dcs.filter((dc) => dc.status?.reshard || dc.isAbandoned).forEach((dc) => selection.drop(dc.name));
  byId("stores").textContent = storesOfAll(dcs.filter((dc) => dc.status && !dc.isAbandoned));
  byId("selection").textContent = selection.isEmpty && resharded.length > 0 ? "all shards, which go together" : selection;
  byId("unpick").hidden = selection.isEmpty;
  byId("scope").hidden = !selection.isEmpty || dcs.length === 1;
  renderFindings();
  panels.forEach((panel) => panel.render());
  renderPlots(byId("plots"), dcs, Number(byId("span").value));
  audit.render();
}

/** The data centers can be between different stores, as when one of them has rolled a second move back. */
function storesOfAll(known) {
  const moving = known.filter(storesOf);
  const texts = new Set(moving.map(storesOf));
  return texts.size > 1 ? moving.map((dc) => `${dc.name}: ${storesOf(dc)}`).join("; ") : [...texts].join("");
}

function storesOf({ status, nodes }) {
  if (status.reshard) return `source (row store ${status.reshard.source}) → new row store (${status.reshard.target})`;
  return nodes.some((node) => node.roles.includes("list")) ? "list store → row store" : "";
}

function renderFindings() {
  const all = dcs
    .flatMap((dc) => findings(dc).map((finding) => ({ ...finding, dc: dc.name })))
    .sort((a, b) => TONES.indexOf(a.tone) - TONES.indexOf(b.tone));
  byId("findings").replaceChildren(
    ...all.map(({ tone, kind, dc, headline, text }) =>
      element("li", `is-${tone} about-${kind} in-${dc}`, element("b", "", `${dc}: ${headline}`), " ", element("span", "", text)),
    ),
  );
  // A tab in the background and a screen reader get the headlines, which change only with the state.
  const alarms = all.filter(({ tone }) => tone === "bad").map(({ dc, headline }) => `${dc}: ${headline}. `).join("");
  if (byId("announcement").textContent !== alarms) byId("announcement").textContent = alarms;
  document.title = `${alarms}Feedshift`;
}

/** Each data center has its own loops, so a silent one never holds up the other. */
async function poll(periodMs, ask, onFailure = () => {}) {
  while (token.get()) {
    try {
      await ask();
    } catch (failure) {
      if (failure.status === 401 || failure.status === 403) return signOut(failure.message);
      onFailure(failure);
    }
    render();
    await new Promise((resolve) => setTimeout(resolve, periodMs()));
  }
}

async function showWhoIsSignedIn() {
  const { name, scope } = await call("token", {});
  byId("who").textContent = scope === "admin" ? `token ${name}` : `token ${name}, which can only watch`;
  byId("commands").hidden = scope !== "admin";
}

/** Takes a data center that the cluster does not have off the page. */
function drop(dc) {
  const place = dcs.indexOf(dc);
  dcs.splice(place, 1);
  panels.splice(place, 1)[0].root.remove();
}

function watch() {
  byId("sign-in").hidden = true;
  byId("sign-out").hidden = false;
  document.querySelector("main").hidden = false;
  byId("panels").append(...panels.map((panel) => panel.root));
  wireCommands(dcs, selection);
  poll(() => 60_000, showWhoIsSignedIn);
  for (const dc of dcs) {
    // The loops of a data center that was dropped wait for ever.
    const ask = (path, parameters) => (dcs.includes(dc) ? pollOnce(path, { dc: dc.name, ...parameters }) : new Promise(() => {}));
    poll(
      () => STATUS_MS,
      async () => dc.takeStatus(await ask("migration")),
      (failure) => (failure.field === "dc" ? drop(dc) : dc.takeFailure(failure)),
    );
    poll(
      () => HISTORY_MS,
      async () => dc.takeHistory(await ask("history", { seconds: byId("span").value })),
    );
    poll(
      () => Math.max(NODES_MS, MS_PER_NODE * dc.nodes.length),
      async () => dc.takeNodes(await ask("nodes")),
    );
  }
  setInterval(render, STATUS_MS); // even if no call returns, the page must show that it is stale
  addEventListener("resize", render);
  render();
}

function signOut(why) {
  token.forget();
  document.title = "Feedshift";
  byId("confirm").close();
  document.querySelector("main").hidden = true;
  byId("who").textContent = "";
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
