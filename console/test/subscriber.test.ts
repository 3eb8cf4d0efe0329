// What the console says of the subscriber on the screen, and what becomes of a mark. The cluster runs the learned
// score, with a model of the kind that scores no hubs, a window, and Great Britain as its region.

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import type { Browser, Page, Route } from "playwright-core";
import { examplesFor } from "../src/ask/examples";
import { launch } from "./browser";
import { Cluster, until } from "./cluster";
import { card, drawing, hideRole, mark, mishaps, open, press, reportOf, search, shows } from "./page";
import { clique, mobiles, national, smallRing } from "./rings";

const GANG = mobiles(100_000, 8);
const FRIENDS = mobiles(200_000, 8);
const LAPTOP_RING = smallRing(25, 3);

let cluster: Cluster;
let browser: Browser;

before(async () => {
  const folder = mkdtempSync(join(tmpdir(), "tidewater-console-"));
  const model: unknown = JSON.parse(readFileSync("../crates/scoring/suspicion/tests/model-0.1.0.json", "utf8"));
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
  await shows(card(page, "Members").getByTitle("9,007,199,254,740,991"), "…740,991");
  await drawing(page, ({ nodes }) => nodes.length >= 25 && nodes.every(({ fontSize }) => fontSize >= 7));
  for (const width of [1366, 1280]) {
    await page.setViewportSize({ width, height: 768 });
    assert.deepEqual(await cutOff('main, .card, .card > header, .scroll, [aria-label="Members"] tr:nth-child(2)'), []);
    assert.ok((await page.locator(".masthead").boundingBox())!.height < 60, "the masthead has one line");
  }
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

const MARKUP = '<img src=x onerror="throw 1"> & "Leeds"';
const link = (page: Page, name: string) => page.getByRole("link", { name, exact: true });
const tab = (page: Page, name: string) => page.getByRole("tab", { name }).click();

async function onLaptop(fragment: string, token = cluster.tokens.analyst): Promise<Page> {
  const page = await open(browser, cluster.url, fragment, token);
  await page.setViewportSize({ width: 1280, height: 720 });
  return page;
}

async function assertFits(page: Page) {
  const tooWide = await page
    .locator("main:visible, .card:visible, .scroll:visible, .chain")
    .evaluateAll((all) =>
      all.filter((it) => it.scrollWidth > it.clientWidth + 1).map((it) => it.textContent.slice(0, 60)),
    );
  assert.deepEqual(tooWide, []);
}

test("a query's rows open subscribers, Back finds them again, and a fault is named", async () => {
  const page = await onLaptop("#/query");
  const answer = card(page, "Answer");
  const run = async (sql: string) => {
    await page.getByLabel("SQL").fill(sql);
    await page.keyboard.press("Control+Enter");
  };
  for (const question of Object.keys(examplesFor("1"))) {
    const [response] = await Promise.all([page.waitForResponse("**/v1/query?*"), press(page, question)]);
    assert.equal(response.status(), 200, question);
  }
  await run("SELECT nonsense FROM subscribers");
  await shows(answer.getByRole("alert"), "nonsense");
  await run("SELECT id FROM subscribers WHERE id = 1");
  await shows(answer, "Nothing matches");
  await run(`SELECT dst, 18446744073709551615 AS "<b>most</b>" FROM edges WHERE src = ${GANG[0]}`);
  await shows(answer, "207 rows");
  await shows(answer, "<b>most</b>");
  await shows(answer, "18446744073709551615");
  await assertFits(page);
  await press(page, "Next");
  const first = answer.getByRole("link").first();
  const number = await first.innerText();
  await first.click();
  await shows(heading(page), number);
  await page.route("**/v1/query?*", (route) => route.abort());
  await page.goBack();
  await shows(answer, "Rows 101 to 200");
});

test("a path is drawn with who called whom, or the page says why there is none", async () => {
  const chain = mobiles(700_000, 8);
  await cluster.apply([
    ...chain.slice(1).map((id, at) => `insert,${chain[at]},${id},${at + 1}`),
    `insert,${chain[1]},${chain[0]},9`,
  ]);
  const page = await onLaptop(`#/subscriber/${chain[0]}`);
  const path = card(page, "Path");
  const findPathTo = async (number: string) => {
    await page.getByLabel("To", { exact: true }).fill(number);
    await press(page, "Find the path");
  };
  await link(page, "Path to…").click();
  await findPathTo(national(chain[7]));
  await shows(path, "not linked within 6 hops");
  await findPathTo("07400 799999");
  await shows(path, "no calls of 07400 799999.");
  await findPathTo(national(chain[6]));
  await shows(path, "Linked in 6 hops");
  assert.deepEqual(await path.locator(".forth").allInnerTexts(), [
    "1 call",
    ...[2, 3, 4, 5, 6].map((it) => `${it} calls`),
  ]);
  assert.deepEqual(await path.locator(".back").allInnerTexts(), ["9 calls"]);
  await assertFits(page);
  await path.getByRole("link").nth(3).click();
  await shows(heading(page), national(chain[3]));
});

test("a number has its handsets, its recent calls, its past, and who marked it and why", async () => {
  const [caller, sharer, callee] = mobiles(710_000, 3);
  const now = Math.floor(Date.now() / 1000);
  await cluster.call([
    `${caller},${callee},${now},95,voice,350000000000001,7`,
    `${sharer},${callee},${now},0,voice,350000000000001,`,
  ]);
  const page = await onLaptop(`#/subscriber/${caller}`);
  await tab(page, "Past");
  await shows(card(page, "Contacts"), "No snapshots");
  cluster.snapshot(1001);
  await mark(page, "Flag as fraud", MARKUP);
  await shows(page.getByRole("note"), MARKUP);
  await shows(page.getByRole("note"), new RegExp(`flagged by analyst on .*${new Date().getFullYear()}`));
  cluster.snapshot(1001);
  await tab(page, "Calls");
  await shows(rowOf(page, "Contacts", national(callee)), "1:35");
  await tab(page, "Past");
  await shows(card(page, "Contacts").getByRole("row").nth(1), "flagged");
  await shows(card(page, "Contacts").getByRole("row").nth(2), "below 1001");
  await tab(page, "Handsets");
  await shows(rowOf(page, "Contacts", "350000000000001"), "1 other");
  await assertFits(page);
  await link(page, "1 other").click();
  await shows(card(page, "Answer"), national(sharer));
});

test("a rule tells who begins and ceases to match, and a bad one is refused in words", async () => {
  const [id] = mobiles(720_000, 1);
  const page = await onLaptop(`#/subscriber/${id}`);
  await page.getByLabel("Alert when").selectOption("rule matches");
  for (const [rule, words] of [
    ["nonsense > 1", /Not watching: .*nonsense/],
    ["flagged", "Nobody has begun"],
  ] as const) {
    await page.getByLabel("Rule").fill(rule);
    await press(page, "Watch");
    await shows(card(page, "Alerts"), words);
  }
  await page.mouse.move(0, 0);
  for (const [op, words] of [
    ["flag", "matches"],
    ["unflag", "no longer"],
  ]) {
    await cluster.apply([`${op},${id},,`]);
    await shows(rowOf(page, "Alerts", national(id)), words!);
  }
});

test("a case's address outlasts its ring's label, and a reader may see it but open none", async () => {
  const members = mobiles(730_000, 6);
  await cluster.apply([...clique(members), ...members.map((id) => `flag,${id},,`)]);
  const page = await onLaptop(`#/subscriber/${members[0]}`);
  const save = async (page: Page) => {
    await press(page, "Open a case");
    await page.getByLabel("Note").fill(MARKUP);
    await press(page, "Save the case");
  };
  await save(page);
  await shows(card(page, "Saved case"), "6 of its 6 members");
  const label = String(JSON.parse(await cluster.request(`subscribers/${members[0]}`)).community);
  await cluster.apply(
    members.filter((id) => id !== label).flatMap((id) => [`expire,${id},${label},`, `expire,${label},${id},`]),
  );

  const later = await onLaptop(new URL(page.url()).hash, cluster.tokens.reader);
  await shows(card(later, "Saved case"), "5 of its 6 members");
  await shows(card(later, "Saved case"), "Opened by analyst");
  await shows(card(later, "Left"), national(label));
  for (const name of ["Saved case", "Cases"]) await shows(card(later, name), MARKUP);
  await assertFits(later);
  await hideRole(later);
  await link(later, "See that community").click();
  await save(later);
  await shows(card(later, "Case").getByRole("alert"), "analyst");
  await later.goto(`${cluster.url}/#/cases/0123456789ab`);
  await shows(card(later, "Saved case"), "there is no case");
});

test("Back from another ring finds the drawing expanded and zoomed as it was, and new calls leave it so", async () => {
  const page = await visit(GANG[5]);
  const members = (await drawing(page)).nodes.length;
  await press(page, "Show contacts");
  const fitted = await drawing(page, ({ nodes }) => nodes.length > members);
  await press(page, "Zoom in");
  const { zoom } = await drawing(page, ({ zoom }) => zoom > fitted.zoom);
  await search(page, LAPTOP_RING.members[0]!);
  await shows(card(page, "Members"), national(LAPTOP_RING.members[0]));
  await page.goBack();
  await shows(card(page, "Members"), national(GANG[5]));
  await cluster.apply([`insert,${GANG[5]},447400000001,1`]);
  assert.equal((await drawing(page, ({ nodes }) => nodes.some(({ id }) => id === "447400000001"))).zoom, zoom);
});

test("the cluster's page says that migration is paused", async () => {
  cluster.order("migration", "pause");
  await shows((await onLaptop("#/cluster")).getByRole("main"), "migration is paused");
});
