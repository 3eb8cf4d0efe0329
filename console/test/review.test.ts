// Working through the queue.

import assert from "node:assert/strict";
import { test } from "node:test";
import { launch } from "./browser";
import { Cluster } from "./cluster";
import { card, mishaps, open, press, shows } from "./page";

test("a verdict is one press, becomes a mark, and never undoes a colleague's", async (context) => {
  const [cluster, browser] = await Promise.all([Cluster.start(["--workers", "1"], "suspicion"), launch()]);
  context.after(() => Promise.all([browser.close(), cluster.stop()]));
  const rings = (caller: number) => Array.from({ length: 40 }, (_, nth) => `insert,${caller},${caller * 100 + nth},1`);
  await cluster.apply([101, 102, 103].flatMap(rings));
  const page = await open(browser, cluster.url, "#/review", cluster.tokens.analyst);
  await page.getByRole("tab", { name: "Mass callers" }).click();
  await shows(card(page, "To review"), "3 of 3 left");
  await shows(card(page, "Reasons"), "40 contacts");

  const row = (id: string) => page.getByRole("row").filter({ has: page.getByRole("link", { name: id, exact: true }) });
  await row("101").getByRole("button", { name: "Honest" }).click();
  await shows(row("101"), "cleared");
  await row("102").getByRole("button", { name: "Fraud" }).click();
  await shows(row("102"), "flagged");
  await shows(card(page, "To review"), "1 of 3 left");

  await cluster.apply(["flag,103,,"]);
  await row("103").getByRole("button", { name: "Honest" }).click();
  await shows(page.getByRole("alert"), "somebody else has flagged this number");
  await press(page, "Next queue");
  await shows(card(page, "To review"), "Nobody is waiting");
  await row("101").waitFor({ state: "detached" });
  await page.goto(`${cluster.url}/#/subscriber/id:101`);
  await page.getByText("a lawful mass caller").waitFor();
  assert.deepEqual(mishaps, []);
});
