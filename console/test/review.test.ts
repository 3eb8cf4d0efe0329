// Working through the queue.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { launch } from "./browser";
import { Cluster } from "./cluster";
import { card, mishaps, open, press, shows } from "./page";

/** Keeps the rows as they are, as in the second before the page reads them again. It can still ask about one number. */
async function stopFollowing(page: Page) {
  await page.route("**/v1/lookup?*", (route) =>
    route.request().postDataJSON().ids.length > 1 ? route.abort() : route.continue(),
  );
  await shows(card(page, "To review"), "Not up to date");
}

const rowOf = (page: Page, id: number | string) =>
  page.getByRole("row").filter({ has: page.getByRole("link", { name: String(id), exact: true }) });

const callsOf = (caller: number, count = 40, first = caller * 100) =>
  Array.from({ length: count }, (_, nth) => `insert,${caller},${first + nth},1`);

/** The queue of so many mass callers, who have the numbers from 101 on. */
async function queueOf(context: TestContext, callers: number) {
  const [cluster, browser] = await Promise.all([Cluster.start(["--workers", "1"], "suspicion"), launch()]);
  context.after(() => Promise.all([browser.close(), cluster.stop()]));
  await cluster.apply(Array.from({ length: callers }, (_, nth) => callsOf(101 + nth)).flat());
  const page = await open(browser, cluster.url, "#/review", cluster.tokens.analyst);
  await page.getByRole("tab", { name: "Mass callers" }).click();
  await shows(card(page, "To review"), `${callers} of ${callers} left`);
  const flags = async () => (await cluster.request("export/flags")).trim().split("\n").slice(1);
  return { cluster, page, flags };
}

test("a verdict is one press, becomes a mark, and never undoes a colleague's", async (context) => {
  const { cluster, page } = await queueOf(context, 3);
  await shows(card(page, "Reasons"), "40 contacts");

  const row = (id: string) => rowOf(page, id);
  await row("101").getByRole("button", { name: "Honest" }).click();
  await shows(row("101"), "cleared");
  await row("102").getByRole("button", { name: "Fraud" }).click();
  await shows(row("102"), "flagged");
  await shows(card(page, "To review"), "1 of 3 left");

  await stopFollowing(page);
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

test("a number that has been forgotten gets no verdict on its old owner's calls", async (context) => {
  const { cluster, page, flags } = await queueOf(context, 4);
  const fraud = (id: number) => rowOf(page, id).getByRole("button", { name: "Fraud" });
  const recycle = async (id: number) => {
    cluster.order("forget", `id:${id}`);
    // Both owners have rung the same lowest number, as they would their voicemail.
    await cluster.apply([...callsOf(id, 1), ...callsOf(id, 45, 70_000)]);
  };
  cluster.order("forget", "id:101");
  await shows(rowOf(page, 101), "No longer has calls");
  await recycle(102);
  await shows(rowOf(page, 102), "Changed: look again");
  assert.ok(await fraud(102).isDisabled());

  await stopFollowing(page);
  await recycle(103);
  await fraud(103).click();
  await shows(page.getByRole("alert"), /103.*Not saved: this number has lost calls/);
  assert.deepEqual(await flags(), []);

  await press(page, "Changed: look again");
  await fraud(102).click();
  await shows(rowOf(page, 102), "flagged");
  assert.deepEqual(await flags(), ["102"]);

  await page.goto(`${cluster.url}/#/subscriber/id:104`);
  await press(page, "Flag as fraud");
  await page.getByLabel("Reason", { exact: true }).fill("rings strangers");
  cluster.order("forget", "id:104");
  await shows(card(page, "Subscriber"), "Since you opened this form, this number has lost calls");
  await cluster.apply(callsOf(104, 45, 70_000));
  await shows(card(page, "Subscriber"), "45 contacts");
  assert.ok(await page.getByRole("button", { name: "Flag as fraud" }).isDisabled());
  assert.deepEqual(mishaps, []);
});

test("no button moves or is covered, and dismissing a notice presses nothing else", async (context) => {
  const { cluster, page, flags } = await queueOf(context, 40);
  const places = () =>
    page
      .getByRole("row")
      .evaluateAll((rows) => rows.map((row) => [...row.children].map((cell) => cell.getBoundingClientRect().toJSON())));
  const ids = await card(page, "To review").getByRole("link").allTextContents();
  const before = await places();
  await rowOf(page, ids[0]!).getByRole("button", { name: "Honest" }).click();
  await shows(rowOf(page, ids[0]!), "cleared");
  await stopFollowing(page);
  await cluster.apply([`flag,${ids[1]},,`]);
  await rowOf(page, ids[1]!).getByRole("button", { name: "Honest" }).click();
  await shows(page.getByRole("alert"), "somebody else has flagged this number");
  assert.deepEqual(await places(), before);
  const [pages, notice] = [await page.locator(".pages").boundingBox(), await page.getByRole("alert").boundingBox()];
  assert.ok(pages!.y + pages!.height <= notice!.y);

  const dismiss = page.getByRole("button", { name: "Dismiss" });
  const { x, y } = (await dismiss.boundingBox())!;
  await dismiss.dblclick();
  await dismiss.waitFor({ state: "detached" });
  assert.equal(await page.evaluate(([x, y]) => document.elementFromPoint(x!, y!)!.closest(".pages"), [x, y]), null);
  assert.deepEqual(await flags(), [ids[1]]);
  assert.deepEqual(mishaps, []);
});

test("the queue outlasts Back and a reload, and shows a colleague's verdicts", async (context) => {
  const { cluster, page } = await queueOf(context, 3);
  // Its new contacts are lower than all that it had.
  await cluster.apply(callsOf(101, 20, 5_000));
  await shows(rowOf(page, 101), "60");
  await rowOf(page, 101).getByRole("button", { name: "Fraud" }).click();
  await shows(rowOf(page, 101), "flagged");
  await cluster.apply(["clear,102,,"]);
  await shows(rowOf(page, 102), "cleared");
  await rowOf(page, 103).getByRole("link").click();
  await card(page, "Subscriber").waitFor();
  for (const comeBack of [() => page.goBack(), () => page.reload()]) {
    await comeBack();
    await shows(card(page, "To review"), "1 of 3 left");
    await shows(rowOf(page, 101), "flagged");
  }
  assert.deepEqual(mishaps, []);
});
