// The buttons, and the shards that they act on.

import { call } from "./api.js";
import { byId, element, ranges } from "./dom.js";

/** The shards that the operator has picked. Picking none means all. */
export class Selection extends Set {
  constructor(onChange) {
    super();
    this.onChange = onChange;
    byId("selection").addEventListener("click", () => {
      this.clear();
      onChange();
    });
  }

  toggle(shard) {
    if (!this.delete(shard)) this.add(shard);
    this.onChange();
  }

  covers(shard) {
    return this.size === 0 || this.has(shard);
  }

  toString() {
    return this.size === 0 ? "all shards" : `shards ${ranges(this)}`;
  }
}

export function wireCommands(dcs, selection) {
  const buttons = document.querySelectorAll("[data-action]");
  for (const button of buttons) {
    button.addEventListener("click", async () => {
      const { action } = button.dataset;
      const targets = dcs.filter((dc) => byId("scope").value.includes(dc.name));
      const warning = warningFor(action, targets, selection);
      if (warning && !(await confirmed(`${button.textContent} ${selection}?`, warning))) return;
      const command = selection.size === 0 ? {} : { shards: [...selection] };
      if (action === "start") command.cutover = !byId("hold").checked;
      // One command at a time, so that they arrive in the order of the clicks.
      buttons.forEach((each) => (each.disabled = true));
      byId("outcome").replaceChildren(...(await Promise.all(targets.map((dc) => send(dc, action, command)))));
      buttons.forEach((each) => (each.disabled = false));
    });
  }
}

async function send(dc, action, command) {
  const outcome = (tone, text) => element("span", tone, `${dc.name}: ${text}`);
  // A command sent into a cut link might arrive long after the operator has changed their mind.
  if (dc.isStale) return outcome("bad", `${action} was not sent, since it cannot be reached`);
  try {
    await call(dc.name, `migration/${action}`, command);
    return outcome("good", `${action} is recorded`);
  } catch (failure) {
    const fate = [0, 503].includes(failure.status) ? "may or may not be recorded" : "was refused";
    return outcome("bad", `${action} ${fate}: ${failure.message}`);
  }
}

function warningFor(action, dcs, selection) {
  const affected = dcs.map((dc) => {
    const shards = (dc.status?.shards ?? []).filter((shard) => selection.covers(shard.shard));
    const hit = shards.filter((shard) => (action === "finish" ? shard.state === "moved" : shard.state !== "idle"));
    return `${dc.name}: ${ranges(hit.map((shard) => shard.shard)) || "none"}`;
  });
  const effect = {
    finish: "This frees the list copies of these shards. A later rollback must first rebuild them from the log.",
    rollback: "This returns these shards to the list store and frees their row copies. A later start copies them again.",
  }[action];
  return effect && [effect, "", ...affected].join("\n");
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
