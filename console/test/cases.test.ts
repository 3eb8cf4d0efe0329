// What a saved case says once its ring, or the program that found it, has gone.

import assert from "node:assert/strict";
import { test } from "node:test";
import { launch } from "./browser";
import { Cluster } from "./cluster";
import { card, mishaps, open, press, shows } from "./page";
import { clique } from "./rings";

test("a case tells cleared members from those that have gone, and keeps its members without its program", async (context) => {
  const [cluster, browser] = await Promise.all([Cluster.start(["--workers", "1"], "suspicion"), launch()]);
  context.after(() => Promise.all([browser.close(), cluster.stop()]));
  const members = ["101", "102", "103", "104", "105"];
  // The last only takes calls, and is no suspect.
  const everyone = [...members, "106"];
  await cluster.apply([...clique(everyone), ...everyone.slice(2).map((id) => `flag,${id},,`)]);
  const page = await open(browser, cluster.url, "#/subscriber/id:103", cluster.tokens.analyst);
  await press(page, "Open a case");
  await page.getByLabel("Note").fill("a ring");
  await press(page, "Save the case");
  await shows(card(page, "Saved case"), "5 of its 5 members");

  const verdictAfter = async (updates: string[]) => {
    await cluster.apply(updates);
    await page.reload();
    return card(page, "Saved case").getByText("None of its members").innerText();
  };
  assert.match(await verdictAfter(members.map((id) => `clear,${id},,`)), /in a ring now/);
  const expiries = everyone.flatMap((src) => everyone.map((dst) => `expire,${src},${dst},`));
  assert.match(await verdictAfter(expiries), /in the graph any more/);

  await cluster.restart("fraud");
  await page.reload();
  await shows(card(page, "Saved case").getByRole("alert"), "suspicion");
  const saved = card(page, "Members when it was opened");
  await shows(saved, "a ring");
  assert.deepEqual(await saved.getByRole("link").allInnerTexts(), members);
  assert.deepEqual(mishaps, []);
});
