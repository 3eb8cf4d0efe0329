// Ways in which a page could say what is not so. The cluster has repairs on, a window, and calls of two days ago.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { dayAndMinute, days, moment } from "../src/format";
import { launch } from "./browser";
import { Cluster, until } from "./cluster";
import { card, exported, mishaps, open, press, reportOf, search, shows } from "./page";
import { clique, mobiles, national } from "./rings";

const DAY = 86_400;
const THEN = Math.floor(Date.now() / 1000) - 2 * DAY;

let cluster: Cluster;
let browser: Browser;

before(async () => {
  const options = ["--workers", "3", "--region", "GB", "--window", "7d"];
  [cluster, browser] = await Promise.all([Cluster.start(options), launch()]);
});

afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  assert.deepEqual(mishaps.splice(0), []);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

const visit = (fragment: string) => open(browser, cluster.url, fragment, cluster.tokens.analyst);
const tab = (page: Page, name: string) => page.getByRole("tab", { name }).click();
const link = (page: Page, name: string) => page.getByRole("link", { name, exact: true });
const call = (src?: string, dst?: string, imei = "", cell = "") => `${src},${dst},${THEN},5,voice,${imei},${cell}`;
const callsAmong = (ids: string[]) => clique(ids).flatMap((it) => Array(4).fill(call(...it.split(",").slice(1, 3))));

test("calls and handsets are dated, and say what was not kept", async () => {
  const [caller, callee] = mobiles(100_000, 2);
  const imei = (at: number) => String(350_000_000_000_000 + (at % 30));
  await cluster.call(Array.from({ length: 1100 }, (_, at) => call(caller, callee, imei(at), "LDS-0412")));
  const page = await visit(`#/subscriber/${caller}`);
  const details = card(page, "Contacts");
  await tab(page, "Calls");
  await shows(details, `1,024 records in the hour up to ${dayAndMinute(THEN)}`);
  await shows(details, "Only its latest 1,024 are kept");
  const [response] = await Promise.all([page.waitForResponse("**/v1/query?*"), tab(page, "Handsets")]);
  const rounded: number = (await response.json()).rows[0][2];
  assert.ok(rounded <= THEN && THEN < rounded + DAY);
  for (const words of [days(rounded, DAY), "hash 11241215…", "latest 16 handsets", "leading zeros"]) {
    await shows(details, words);
  }
  await link(page, "find").last().click();
  await shows(card(page, "Answer"), "rounded down, by up to 86,400 s");

  // The first caller may have used this handset too, among those that are no longer kept.
  await cluster.call([call(callee, caller, "860000000000009")]);
  const other = await visit(`#/subscriber/${callee}`);
  await tab(other, "Handsets");
  await shows(card(other, "Contacts"), "none known");
});

test("a link asks its question again, and a saved file has the rows on the screen", async () => {
  const [callee, caller, ...others] = mobiles(110_000, 7);
  const use = (users: (string | undefined)[]) => cluster.call(users.map((id) => call(id, callee, "860000000000001")));
  await use([caller, ...others.slice(0, 2)]);
  const page = await visit(`#/subscriber/${caller}`);
  await tab(page, "Handsets");
  await link(page, "2 others").click();
  await shows(card(page, "Answer"), "2 rows");
  await use(others.slice(2));
  const lines = (await exported(page, "Save as CSV")).trimEnd().split("\n");
  assert.deepEqual(lines.map((line) => line.split(",")[0]).sort(), [...others.slice(0, 2), "subscriber"]);
  await page.goBack();
  await tab(page, "Calls");
  await tab(page, "Handsets");
  await link(page, "5 others").click();
  await shows(card(page, "Answer"), "5 rows");
});

test("a number whose calls have gone still has its past", async () => {
  const [caller, callee] = mobiles(120_000, 2);
  await cluster.call([call(caller, callee)]);
  cluster.snapshot(0);
  await cluster.apply([`expire,${caller},${callee},`]);
  const page = await visit(`#/subscriber/${callee}`);
  await card(page, "Past").locator(".score").waitFor();
});

test("two victims of a busy caller are linked, and a mistyped end is named and shows no path", async () => {
  const [caller, ...victims] = mobiles(130_000, 1101);
  await cluster.call(victims.map((victim) => call(caller, victim)));
  const page = await visit(`#/path/id:${victims[0]}/id:${victims[1]}`);
  await shows(card(page, "Path"), "Linked in 2 hops");
  await shows(card(page, "Path"), "passes through a number with over 1,024 contacts");
  await page.getByLabel("To", { exact: true }).fill("0740x");
  await press(page, "Find the path");
  await shows(page.getByRole("alert"), /^To: /);
  assert.equal(await card(page, "Path").getByRole("link").count(), 0);
});

test("a quiet route does not hide a shorter one through a busy caller, nor does a search that is too large", async () => {
  const [caller, ...victims] = mobiles(170_000, 1101);
  const route = [victims[0], ...mobiles(180_000, 3), victims[1]];
  await cluster.call([
    ...victims.map((it) => call(caller, it)),
    ...route.slice(1).map((it, at) => call(route[at], it)),
  ]);
  const page = await visit(`#/path/id:${victims[0]}/id:${victims[1]}`);
  await shows(card(page, "Path"), /^Linked in/);
  assert.equal(await card(page, "Path").getByRole("heading").innerText(), "Linked in 2 hops");

  await page.route("**/v1/query?*", (request) =>
    request
      .request()
      .postData()!
      .includes(String(2 ** 32))
      ? request.fulfill({ status: 422, json: { detail: "too large" } })
      : request.continue(),
  );
  await press(page, "Find the path");
  await shows(card(page, "Path"), "Linked in 4 hops or fewer");
  await shows(card(page, "Path"), "A shorter path may pass through");
});

test("a call without a duration has no length, and the report on its caller is not of a ring", async () => {
  const [caller, callee] = mobiles(190_000, 2);
  await cluster.call([`${caller},${callee},${THEN},,voice,,7`]);
  const page = await visit(`#/subscriber/${caller}`);
  await tab(page, "Calls");
  await shows(card(page, "Contacts"), "1 record");
  assert.equal(await card(page, "Contacts").locator("tbody td").last().innerText(), "–");

  const heading = await card(page, "Case").getByRole("heading").innerText();
  const report = await reportOf(page);
  assert.match(heading, /^Community /);
  assert.equal(await report.locator("h1").innerText(), heading);
  assert.match(await report.title(), /^Community /);
});

test("alerts outlast a look at a rule, are dated by stream time, and keep their threshold through a reload", async () => {
  const [first, meanwhile, callee] = mobiles(200_000, 3);
  await cluster.call([call(first, callee)]);
  const page = await visit("#/");
  const alerts = card(page, "Alerts");
  await page.getByLabel("Threshold").fill("1000");
  await page.keyboard.press("Tab");
  await shows(alerts, "No score has crossed 1000");
  await cluster.apply([`flag,${first},,`]);
  await shows(alerts, national(first));
  assert.ok((await alerts.innerText()).includes(`calls to ${moment(1000 * THEN)}`));

  await page.getByLabel("Alert when").selectOption("rule matches");
  await shows(alerts, "A rule is a condition");
  await cluster.apply([`flag,${meanwhile},,`]);
  await page.getByLabel("Alert when").selectOption("score crosses");
  await shows(alerts, "→ 1000");
  await shows(alerts, national(meanwhile));
  assert.deepEqual(await alerts.getByRole("link").allInnerTexts(), [meanwhile, first].map(national));
  await page.reload();
  await shows(alerts, /No score has crossed 1000 since \d/);
});

test("a search's error does not follow the analyst to another page", async () => {
  const page = await visit("#/");
  await search(page, "0740x");
  await shows(page.getByRole("search"), "Not found");
  await link(page, "Cases").click();
  await page.getByRole("search").locator(".notice").waitFor({ state: "detached" });
});

test("a search's error stays while the investigation opens something behind it", async () => {
  const [id] = mobiles(135_000, 1);
  await cluster.apply([`flag,${id},,`]);
  const page = await visit("#/");
  await search(page, "0740x");
  await shows(page.getByRole("search"), "Not found");
  await page.evaluate((hash) => (location.hash = hash), `#/subscriber/id:${id}`);
  await page
    .getByRole("heading", { name: national(id) })
    .first()
    .waitFor();
  await page.evaluate(() => new Promise((done) => requestAnimationFrame(() => requestAnimationFrame(done))));
  assert.equal(await page.getByRole("search").locator(".notice").count(), 1);
});

test("a flag that a colleague has forestalled is not called saved", async () => {
  const [id] = mobiles(140_000, 1);
  const page = await visit(`#/subscriber/${id}`);
  await press(page, "Flag as fraud");
  await page.getByLabel("Reason", { exact: true }).fill("mine");
  await cluster.apply([`flag,${id},,`]);
  await press(page, "Flag as fraud");
  await shows(card(page, "Subscriber"), "Your reason was not kept: somebody else has flagged");
});

test("a ring's link finds it after its namesake has left, and its case shows whole scores in large text", async () => {
  const members = mobiles(150_000, 6);
  await cluster.call(callsAmong(members));
  await cluster.apply(members.map((id) => `flag,${id},,`));
  const page = await visit(`#/subscriber/${members[0]}`);
  const address = await card(page, "Case").getByRole("heading").getByRole("link").getAttribute("href");
  await press(page, "Open a case");
  await page.getByLabel("Note").fill("a ring");
  await press(page, "Save the case");
  await shows(card(page, "Still in it"), "1000");
  await page.setViewportSize({ width: 1024, height: 768 });
  await page.evaluate(() => (document.body.style.fontSize = "18px"));
  const list = card(page, "Still in it").locator(".scroll");
  assert.ok(await list.evaluate((it) => it.scrollWidth <= it.clientWidth));

  const label = address!.match(/\d+/)![0];
  const rest = members.filter((id) => id !== label);
  await cluster.apply(rest.flatMap((id) => [`expire,${id},${label},`, `expire,${label},${id},`]));
  const later = await visit(address!);
  for (const id of rest) await shows(card(later, "Members"), national(id));
  await later.goto(`${cluster.url}/#/ring/5`);
  await shows(card(later, "Case"), "search for one of its members");
});

test("a case on a lone number is open, and is saved once though its first reply was lost", async () => {
  const [id, other] = mobiles(160_000, 2);
  await cluster.apply([`flag,${id},,`]);
  const page = await visit(`#/subscriber/${id}`);
  await page.route("**/v1/cases/open?*", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await press(page, "Open a case");
  await page.getByLabel("Note").fill("alone");
  await press(page, "Save the case");
  await shows(card(page, "Case").getByRole("alert"), "does not answer");
  await cluster.apply([`flag,${other},,`]);
  await press(page, "Save the case");
  await shows(card(page, "Saved case"), /^continues$/);
  await shows(card(page, "Cases"), "alone");
  assert.equal(await card(page, "Cases").getByText("alone").count(), 1);
});

test("an outage's error ends with it, and a bad threshold does not stay in its field", async () => {
  const page = await visit("#/");
  await page.route("**/v1/numbers?*", (route) => route.abort(), { times: 1 });
  await Promise.all([shows(page.getByRole("search"), "Not searched"), search(page, "07400 100000")]);
  await page.getByRole("search").locator(".notice").waitFor({ state: "detached" });

  for (const text of ["0", "1001", ""]) {
    await page.getByLabel("Threshold").fill(text);
    await page.keyboard.press("Tab");
    await shows(card(page, "Alerts"), "so it stays 300");
    assert.equal(await page.getByLabel("Threshold").inputValue(), "300");
  }
});

test("a repair and the worker's return each get a row, and nothing says that the repair is still to come", async () => {
  const page = await visit("#/cluster");
  await until("every worker to be protected", async () => {
    await cluster.apply(["unflag,id:1,,"]);
    return /^tidewater_protected_workers 3/m.test(await cluster.request("../metrics"));
  });
  const history = card(page, "Failures and changes");
  const latest = async () => (await history.locator("tbody tr:not(.outage)").allInnerTexts())[0] ?? "";
  await cluster.whileFrozen("worker-1", async () => {
    await until("the loss", async () => /worker-1.*\t2\t[\d.]+ m?s$/.test(await latest()));
    // A probe that was sent before the repair gives up on the frozen worker only some seconds after it.
    const samples = async (after: number) => JSON.parse(await cluster.request(`timeline?after_ms=${after}`)).samples;
    const repaired = Date.now();
    await until("the gateway's next probes", async () => {
      assert.doesNotMatch(await cluster.request("status"), /has not been replaced/);
      return (await samples(repaired)).length > 4;
    });
  });
  await until("the return", async () => /\t3\t[\d.]+ m?s$/.test(await latest()));
});
