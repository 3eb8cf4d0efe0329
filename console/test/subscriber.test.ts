// What the console says of the subscriber on the screen, and what becomes of a mark. The cluster runs the learned
// score, with a model of the kind that scores no hubs, a window, and Great Britain as its region.

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import type { Browser, Page, Route } from "playwright-core";
import { launch } from "./browser";
import { Cluster, until } from "./cluster";
import { card, drawing, mark, mishaps, open, press, reportOf, search, shows } from "./page";
import { clique, mobiles, national, smallRing } from "./rings";

const GANG = mobiles(100_000, 8);
const FRIENDS = mobiles(200_000, 8);
const LAPTOP_RING = smallRing(25, 3);

let cluster: Cluster;
let browser: Browser;

before(async () => {
  const folder = mkdtempSync(join(tmpdir(), "tidewater-console-"));
  const model = { ...JSON.parse(readFileSync("../crates/suspicion/default-model.json", "utf8")), version: 3 };
  writeFileSync(join(folder, "model"), JSON.stringify(model));
  process.once("exit", () => rmSync(folder, { recursive: true }));
  const options = ["--workers", "2", "--region", "GB", "--window", "7d", "--model", join(folder, "model")];
  [cluster, browser] = await Promise.all([Cluster.start(options, "suspicion"), launch()]);
  const victims = mobiles(300_000, 1600).map((victim, at) => `insert,${GANG[at % 8]},${victim},1`);
  await cluster.apply([...clique(GANG), ...victims, `flag,${GANG[0]},,`, ...clique(FRIENDS)]);
  const others = mobiles(310_000, 5000).map((victim, at) => `insert,${LAPTOP_RING.members[at % 25]},${victim},1`);
  await cluster.apply([...LAPTOP_RING.updates, ...others]);
});

afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  assert.deepEqual(mishaps.splice(0), []);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

const visit = (text?: string) => open(browser, cluster.url, `#/subscriber/${text}`, cluster.tokens.analyst);
const heading = (page: Page) => card(page, "Subscriber").getByRole("heading");
const rowOf = (page: Page, name: string, text: string) => card(page, name).getByRole("row").filter({ hasText: text });

async function isFlagged(id?: string): Promise<boolean> {
  await cluster.apply([]);
  return JSON.parse(await cluster.request(`subscribers/${id}/explanation`)).flagged;
}

/** Sends a mark, and gives its request while that is still on its way to the gateway. */
async function markSlowly(page: Page, name: string): Promise<Route> {
  let held: Route | undefined;
  await page.route("**/v1/updates?*", (route) => void (held = route), { times: 1 });
  await mark(page, name);
  return until("the mark's request", () => held);
}

test("a colleague's flag outlives a mark that was decided without it, however narrowly", async () => {
  for (const [id, seen, name] of [
    [FRIENDS[0], "clear", "Remove clearance"],
    [FRIENDS[1], "unflag", "Clear as honest"],
  ]) {
    await cluster.apply([`${seen},${id},,`]);
    const page = await visit(id);
    const request = await markSlowly(page, name!);
    await cluster.apply([`flag,${id},,`]);
    await request.continue();
    await shows(card(page, "Subscriber"), "Not in effect: somebody else has flagged this number");
    assert.ok(await isFlagged(id));
  }
});

test("a mark that fails after the analyst has moved on is told, and can be sent again", async () => {
  const page = await visit(FRIENDS[2]);
  const request = await markSlowly(page, "Flag as fraud");
  await card(page, "Contacts")
    .getByRole("link", { name: national(FRIENDS[3]) })
    .click();
  await shows(heading(page), national(FRIENDS[3]));
  await request.abort();
  await shows(page.getByRole("alert"), new RegExp(`${national(FRIENDS[2])}.*Flag as fraud.*Not confirmed`));
  assert.ok(!(await isFlagged(FRIENDS[2])));
  await press(page, "Try again");
  await shows(page.getByLabel("Your marks"), "In every score");
  assert.deepEqual([await isFlagged(FRIENDS[2]), await isFlagged(FRIENDS[3])], [true, false]);
});

test("a mark on a slow link says that it is being saved, and offers no Cancel that would not stop it", async () => {
  const page = await visit(FRIENDS[4]);
  const request = await markSlowly(page, "Flag as fraud");
  await shows(card(page, "Subscriber"), "Saving…");
  assert.equal(await page.getByRole("button", { name: "Cancel" }).count(), 0);
  await request.continue();
  await shows(card(page, "Subscriber"), "In every score");
});

test("an id is found as the console shows it, though it looks like a national number", async () => {
  const [centre, ids] = [mobiles(500_000, 1)[0], ["4552515805", "7949275667", "2079460001", "1134960001", "794927"]];
  await cluster.apply(ids.map((id) => `insert,${centre},id:${id},1`));
  const page = await visit(centre);
  const contacts = card(page, "Contacts");
  await shows(heading(page), national(centre));
  const shown = await Promise.all(ids.map((id) => contacts.locator(`a[href$="${id}"]`).innerText()));
  for (const [at, text] of shown.entries()) {
    await search(page, text);
    await page.waitForURL((url) => !url.hash.endsWith(ids[at - 1] ?? centre!));
    assert.equal(page.url().match(/\d+$/)![0], ids[at], text);
    await shows(contacts, national(centre));
  }

  // An alert may still show a number whose calls have gone, and a mark on it must not reach 07949 275667.
  await cluster.apply([`expire,${centre},id:${ids[1]},`]);
  await search(page, shown[1]!);
  await page.waitForURL((url) => url.hash.endsWith(ids[1]!));
  await page.reload();
  await shows(heading(page), shown[1]!);
  await mark(page, "Flag as fraud");
  await shows(card(page, "Subscriber"), "In every score");
  assert.equal(cluster.auditLog().findLast(({ action }) => action === "flag")!.subscriber, Number(ids[1]));
});

test("search takes pasted numbers, and refuses a fragment of one", async () => {
  const page = await visit(GANG[0]);
  for (const [at, text] of ["\u202a07400 200000\u202c", "07400\u2013200001", "07400.200.002"].entries()) {
    await search(page, text);
    await shows(heading(page), national(FRIENDS[at]));
  }
  await search(page, "7949");
  await shows(page.getByRole("search"), "Not found");
});

test("an address opens the subscriber or the ring that it names, or says why not", async () => {
  const page = await visit("07400200005");
  await shows(heading(page), national(FRIENDS[5]));
  await page.goto(`${cluster.url}/#/subscriber/${GANG[3]}.`);
  await shows(heading(page), national(GANG[3]));
  await shows(card(page, "Members"), national(GANG[3]));
  const ring = await card(page, "Case").getByRole("heading").getByRole("link").getAttribute("href");
  for (const [address, words] of [
    ["subscriber/4.47401E+11", "This address names nobody"],
    ["subscribers/447400200005", "no page at this address"],
    ["ring/5", "This address names nobody"],
  ]) {
    await page.goto(`${cluster.url}/#/${address}`);
    await shows(card(page, "Case"), words!);
    assert.equal(await card(page, "Subscriber").count(), 0);
  }
  await page.goto(`${cluster.url}/${ring}`);
  await shows(card(page, "Members"), national(GANG[3]));
});

test("the points on the screen add up to the score, also for a flagged number without calls", async () => {
  const [lone] = mobiles(600_000, 1);
  await cluster.apply([`flag,${lone},,`]);
  const page = await visit(GANG[0]);
  for (const id of [GANG[0], GANG[1], FRIENDS[7], lone]) {
    await search(page, id!);
    await shows(heading(page), national(id));
    const score = Number(await card(page, "Subscriber").getByLabel("Score").innerText());
    const points = await page.getByRole("list", { name: "Reasons" }).locator("b").allInnerTexts();
    assert.ok(points.length > 0);
    assert.equal(
      points.reduce((sum, text) => sum + Number(text), 0),
      score,
    );
  }
});

test("a report has the scores on the screen, flagged members' too, and says how exact its times are", async () => {
  const page = await visit(GANG[0]);
  await shows(rowOf(page, "Members", national(GANG[0])), "flagged");
  const report = await reportOf(page);
  for (const id of GANG) {
    const onScreen = await rowOf(page, "Members", national(id)).getByRole("cell").last().innerText();
    const row = report.getByRole("row").filter({ has: report.getByRole("list") });
    const cells = await row
      .filter({ hasText: new RegExp(`^${national(id)}`) })
      .getByRole("cell")
      .allInnerTexts();
    assert.deepEqual(cells.slice(1, 3), [onScreen.trim(), id === GANG[0] ? "flagged" : ""]);
  }
  const call = await report.getByRole("row").last().getByRole("cell").allInnerTexts();
  const [from, before] = call.slice(3).map((time) => Date.parse(time));
  assert.ok(from! <= Date.now() && Date.now() - 600_000 < before! && before! - from! === 86_400_000, call.join());
});

test("a clearance shows after a reload, with or without calls, and can be removed", async () => {
  const [lone] = mobiles(700_000, 1);
  await cluster.apply([`clear,${FRIENDS[6]},,`]);
  const page = await visit(lone);
  await mark(page, "Clear as honest");
  await shows(card(page, "Subscriber"), "In every score");
  await page.reload();
  await shows(card(page, "Subscriber"), /^cleared$/);
  await mark(page, "Remove clearance");
  await shows(card(page, "Subscriber"), "In every score");
  await page.getByRole("button", { name: "Clear as honest" }).waitFor();

  await search(page, FRIENDS[7]!);
  await shows(rowOf(page, "Contacts", national(FRIENDS[6])), "cleared");
});

test("a hub that the model does not score is said to be so, and never to have fallen to 0", async () => {
  const [[caller], victims] = [mobiles(800_000, 1), mobiles(810_000, 1100)];
  const calls = victims.map((victim) => `insert,${caller},${victim},1`);
  await cluster.apply(calls.slice(0, 1000));
  const page = await visit(caller);
  const score = await card(page, "Subscriber").getByLabel("Score").innerText();
  await card(page, "Alerts").getByRole("spinbutton").fill("1");
  await page.keyboard.press("Tab");
  await shows(card(page, "Alerts"), "No score has crossed 1 ");
  await cluster.apply(calls.slice(1000));
  await shows(card(page, "Subscriber").getByLabel("Score"), "Not scored");
  await shows(rowOf(page, "Alerts", national(caller)), `${score} → not scored`);
  await search(page, victims[0]!);
  await shows(rowOf(page, "Contacts", national(caller)), "not scored");
});

test("Back, and a visit to the cluster's page, find everything as it was left", async () => {
  const page = await visit(GANG[1]);
  await card(page, "Alerts").getByRole("spinbutton").fill("777");
  await press(page, "Next");
  await press(page, "Flag as fraud");
  await page.getByLabel("Reason", { exact: true }).fill("half a rea");
  await search(page, GANG[2]!);
  await shows(heading(page), national(GANG[2]));
  const fitted = await drawing(page);
  await press(page, "Zoom in");
  const { zoom } = await drawing(page, ({ zoom }) => zoom > fitted.zoom);
  await page.getByRole("link", { name: "Cluster" }).click();
  await shows(card(page, "Workers"), "worker-0");
  assert.equal(await page.title(), "Cluster · Tidewater");
  await page.goBack();
  await page.goBack();
  await shows(heading(page), national(GANG[1]));
  await shows(card(page, "Contacts"), "Page 2");
  await shows(card(page, "Alerts"), "777");
  assert.equal(await page.getByLabel("Reason", { exact: true }).inputValue(), "half a rea");
  assert.equal((await drawing(page)).zoom, zoom);
});

test("the keyboard reaches a mark at once and leaves it by Escape, and one can sign out", async () => {
  const page = await visit(GANG[4]);
  await page.reload();
  await page.getByRole("button", { name: "Flag as fraud" }).waitFor();
  for (const key of ["Tab", "Enter", "Enter"]) await page.keyboard.press(key);
  await page.locator("input[aria-label=Reason]:focus").waitFor();
  await page.keyboard.press("Escape");
  await page.getByRole("button", { name: "Clear as honest" }).waitFor();
  assert.equal(await page.title(), `${national(GANG[4])} · Tidewater`);
  await press(page, "Sign out");
  await page.getByLabel("Token").waitFor();
});

test("a laptop shows whole figures, members and labelled discs, even with supersteps of 16 digits", async () => {
  const page = await open(browser, cluster.url, "#/cluster", cluster.tokens.analyst);
  await page.route(/v1\/(status|.*\/ring)\?/, async (route) => {
    const response = await route.fetch();
    const body = (await response.text()).replace(/"superstep":\d+/, `"superstep":${Number.MAX_SAFE_INTEGER}`);
    await route.fulfill({ response, body });
  });
  /** The elements that are not wholly in view, or whose content is wider than they are. */
  const cutOff = (selector: string) =>
    page.locator(selector).evaluateAll((elements) =>
      elements.flatMap((element) => {
        const box = element.getBoundingClientRect();
        const frame = (element.parentElement!.closest(".scroll") ?? document.body).getBoundingClientRect();
        const isWhole = box.bottom <= frame.bottom + 1 && element.scrollWidth <= element.clientWidth + 1;
        return isWhole && box.right <= innerWidth ? [] : [element.textContent.slice(0, 60)];
      }),
    );
  await page.setViewportSize({ width: 1366, height: 768 });
  await shows(card(page, "Workers"), "worker-1");
  assert.deepEqual(await cutOff('[aria-label="Workers"], [aria-label="Failures and changes"]'), []);

  await search(page, LAPTOP_RING.members[0]!);
  await shows(card(page, "Members"), "9,007,199,254,740,991");
  await drawing(page, ({ nodes }) => nodes.length >= 25 && nodes.every(({ fontSize }) => fontSize >= 7));
  for (const width of [1366, 1280]) {
    await page.setViewportSize({ width, height: 768 });
    assert.deepEqual(await cutOff('main, .card, .card > header, .scroll, [aria-label="Members"] tr:nth-child(2)'), []);
    assert.ok((await page.locator(".masthead").boundingBox())!.height < 60, "the masthead has one line");
  }
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
