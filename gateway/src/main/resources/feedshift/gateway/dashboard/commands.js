// The buttons. A click fixes a plan, shows it, and sends only the shards for which it still holds.

import { ACTIONS } from "./actions.js";
import { call } from "./api.js";
import { byId, element, ranges } from "./dom.js";

/** How often a command is sent, if shards make progress or another command comes first while it is on its way. */
const TRIES = 4;
const OVERTAKEN = 412;
const UNREACHED = "was not sent, since it cannot be reached";

const numbers = (shards) => shards.map((shard) => shard.shard);

/** By data center, the command that this page has had recorded last, and the text that says so. */
const recorded = new Map();

export function wireCommands(dcs, selection) {
  const picked = () => {
    const scope = selection.isEmpty ? byId("scope").value.split(" ") : selection.dcs;
    return dcs.filter((dc) => scope.includes(dc.name) && (scope.length === 1 || !dc.isAbandoned));
  };
  let isBusy = false;
  // One command at a time, so that they arrive in the order of the clicks.
  const inTurn = (command) => async (event) => {
    event.preventDefault();
    if (isBusy) return;
    isBusy = true;
    byId("outcome").replaceChildren();
    await command();
    isBusy = false;
  };
  ignoreStrayClicks();
  byId("unpick").addEventListener("click", () => selection.clear());
  byId("limit").addEventListener("submit", inTurn(() => showOutcomes(picked().map((dc) => sendLimit(dc, selection)))));
  for (const button of document.querySelectorAll("[data-action]")) {
    button.addEventListener("click", inTurn(() => steer(button, picked(), selection)));
  }
}

/** A dialog closes at the first click of a double click, and the second would hit whatever lay under it. */
function ignoreStrayClicks() {
  let previous;
  const check = (event) => {
    if (event.detail > 1 && event.target !== previous) {
      event.preventDefault();
      event.stopPropagation();
    } else {
      previous = event.target;
    }
  };
  addEventListener("click", check, { capture: true });
}

async function steer(button, dcs, selection) {
  const name = button.dataset.action;
  const variant = { start: "hold", rollback: "trust" }[name];
  const rules = ACTIONS[variant && byId(variant).checked ? variant : name];
  const plans = dcs.map((dc) => plan(dc, rules, selection));
  const question = dcs.find((dc) => !dc.isStale)?.say(describe(plans, rules));
  if (!question || (await confirmed(`${button.textContent}?`, question))) {
    // Trust is a judgement of one mismatch, so it must not carry over to a later rollback.
    byId("trust").checked = false;
    await showOutcomes(plans.map((each) => send(each, name, rules)));
  }
}

async function showOutcomes(sending) {
  byId("commands").ariaBusy = true;
  byId("outcome").replaceChildren(...(await Promise.all(sending)).flat());
  byId("commands").ariaBusy = false;
}

/** Says how a verification has ended, and takes back what a later command may have undone. */
export function reviseOutcomes() {
  for (const [dc, { id, text, verified }] of recorded) {
    const shards = dc.status.shards.filter((shard) => verified.includes(shard.shard));
    if (dc.status.last_command !== id) {
      text.remove();
    } else if (shards.length > 0 && !shards.some((shard) => shard.verifying)) {
      const failed = numbers(shards.filter((shard) => shard.mismatch || !shard.verified_cut));
      const [tone, verdict, named] = failed.length > 0 ? ["bad", "has not passed", failed] : ["good", "has passed", verified];
      text.className = tone;
      text.textContent = `${dc.name}: the verification ${verdict} for shards ${ranges(named)}`;
      verified.length = 0;
    }
  }
}

function noteRecorded(dc, words, verified = []) {
  const text = element("span", "good", `${dc.name}: ${words}`);
  recorded.set(dc, { id: dc.status.last_command, text, verified: [...verified] });
  return text;
}

const fateOf = (failure) => `${[0, 503].includes(failure.status) ? "may or may not be recorded" : "was refused"}: ${failure.message}`;

async function sendLimit(dc, selection) {
  const percent = byId("percent").valueAsNumber;
  const trouble = (text) => element("span", "bad", `${dc.name}: limit ${text}`);
  if (dc.isStale || !dc.status) return trouble(UNREACHED);
  try {
    const isRecorded = await record(dc, "limit", { percent });
    const scope = selection.isEmpty ? "" : " for all its shards, not only the picked ones";
    return isRecorded ? noteRecorded(dc, `limit ${percent}% is recorded${scope}`) : trouble("did nothing, since another command came first");
  } catch (failure) {
    return trouble(fateOf(failure));
  }
}

/** The picked shards that the command would change, as the page shows them now. */
function plan(dc, rules, selection) {
  const effectOn = (shard) => rules.effects.find((effect) => effect.fits(shard, dc));
  const known = dc.isStale ? [] : (dc.status?.shards ?? []);
  const refusal = known.length > 0 && rules.refusal?.(dc);
  const shards = known.filter((shard) => !refusal && selection.covers(dc.name, shard.shard) && effectOn(shard));
  // A shard may make progress under an open dialog, as long as all of this stays the same.
  const gist = (shard) => {
    const warned = rules.warnings?.map(({ fits }) => Boolean(fits(shard, dc)));
    const effect = effectOn(shard);
    return JSON.stringify([effect?.kind ?? rules.effects.indexOf(effect), warned, shard.goal, shard.paused, shard.mismatch]);
  };
  const shown = new Map(shards.map((shard) => [shard.shard, gist(shard)]));
  // A colleague's commands may have taken a shard away and back to where it looks the same.
  const lastSeen = dc.status?.audit.at(-1);
  const { target } = dc;
  const isAsShown = (number) => dc.target === target && gist(dc.status.shards[number]) === shown.get(number) && !dc.wasSteeredSince(lastSeen, number);
  return { dc, shards, effectOn, isAsShown, refusal, isBlind: known.length === 0, isNarrowed: !selection.isEmpty };
}

/** What to ask the operator, or "" if no effect needs asking. */
function describe(plans, rules) {
  const paragraph = (text, fits) => {
    const lines = plans
      .map((each) => [each.dc.name, ranges(numbers(each.shards.filter((shard) => fits(shard, each))))])
      .filter(([, shards]) => shards !== "")
      .map(([dc, shards]) => `${dc}: ${shards}`);
    return lines.length === 0 ? [] : [[text, ...lines].join("\n")];
  };
  const asked = rules.effects
    .filter((effect) => effect.asks)
    .flatMap((effect) => paragraph(effect.asks, (shard, { effectOn }) => effectOn(shard) === effect));
  if (asked.length === 0) return "";
  return [
    ...asked,
    ...paragraph("These go on too, and stay on their store.", (shard, { effectOn }) => !effectOn(shard).asks),
    ...(rules.warnings ?? []).flatMap(({ text, fits }) => paragraph(text, (shard, { dc }) => fits(shard, dc))),
    ...plans.filter((each) => each.isBlind).map(({ dc }) => `Nothing is sent to ${dc.name}, which cannot be reached.`),
    ...plans.filter((each) => each.refusal).map(({ dc, refusal }) => `Nothing is sent to ${dc.name}, since ${refusal}.`),
  ].join("\n\n");
}

/** Returns the outcomes to show. */
async function send({ dc, shards, isAsShown, refusal, isBlind, isNarrowed }, name, rules) {
  const outcome = (tone, text) => element("span", tone, `${dc.name}: ${name} ${text}`);
  // A command sent into a cut link might arrive long after the operator has changed their mind.
  if (isBlind || dc.isStale) return [outcome("bad", UNREACHED)];
  if (refusal) return [outcome("bad", `was not sent, since ${refusal}`)];
  if (shards.length === 0) {
    const hint = isNarrowed ? '. Only the picked shards count: press "Pick all shards" for the rest' : "";
    return [outcome("warn", `did nothing: ${dc.say(rules.otherwise)}${hint}`)];
  }
  const { action, fields } = rules.sends ?? { action: name };
  // Pause and Verify mean the same in every state, and a pause must never lose a race.
  const dependsOnState = rules.effects.some((effect) => effect.asks);
  const left = new Set(numbers(shards));
  let trouble;
  try {
    for (let tries = TRIES; tries > 0; tries--) {
      const sent = [...left].filter((number) => !dependsOnState || isAsShown(number));
      if (sent.length === 0) break;
      // Control leaves out any shard that has changed since the status that was just checked.
      const condition = dependsOnState ? { if_version: dc.status.version } : {};
      // A second move takes only commands for all its shards, of which some may have nothing to do.
      const named = dc.status.reshard && sent.length === shards.length ? {} : { shards: sent };
      const changed = await record(dc, action, { ...fields, ...condition, ...named });
      changed?.forEach((number) => left.delete(number));
      if (changed && !dependsOnState) break;
    }
    if (left.size > 0) trouble = outcome("warn", `did nothing to shards ${ranges(left)}, which had changed meanwhile`);
  } catch (failure) {
    trouble = outcome("bad", fateOf(failure));
  }
  const done = numbers(shards).filter((number) => !left.has(number));
  const notes = (rules.notes ?? []).map(({ fits, text }) => {
    const noted = done.filter((number) => fits(dc.status.shards[number]));
    return noted.length > 0 && outcome("warn", `${text} ${ranges(noted)}`);
  });
  const success = done.length > 0 && noteRecorded(dc, `${name} is recorded for shards ${ranges(done)}`, name === "verify" ? done : []);
  return [success, ...notes, trouble].filter(Boolean);
}

/** Returns the shards that the command changed, or null if another command came first. */
async function record(dc, action, fields) {
  try {
    // With `after`, a request that is held up on its way cannot undo a later command.
    const status = await call(`migration/${action}`, { dc: dc.name }, { ...fields, after: dc.status.last_command });
    dc.takeStatus(status);
    return status.audit.findLast((entry) => entry.action === action).shards;
  } catch (failure) {
    if (failure.status !== OVERTAKEN) throw failure;
    dc.takeStatus(await call("migration", { dc: dc.name }));
    return null;
  }
}

function confirmed(title, text) {
  const dialog = byId("confirm");
  byId("confirm-title").textContent = title;
  byId("confirm-text").textContent = text;
  byId("confirm-yes").onclick = () => dialog.close("yes");
  byId("confirm-no").onclick = () => dialog.close();
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => resolve(dialog.returnValue === "yes")));
}
