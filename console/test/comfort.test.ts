// What would get in an analyst's way: a role that forbids, a small screen, and a page that forgets.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import type { Browser, Locator, Page } from "playwright-core";
import { launch } from "./browser";
import { Cluster, until } from "./cluster";
import { card, drawing, mark, mishaps, open, press, search, shows } from "./page";
import { clique, mobiles, national } from "./rings";

const [GANG, OTHERS, RENAMED] = [mobiles(100_000, 20), mobiles(200_000, 6), mobiles(300_000, 7)];
const MARKUP = '<img src=x onerror="throw 1"> & "Leeds"';

let cluster: Cluster;
let browser: Browser;

before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start(["--workers", "1", "--region", "GB"]), launch()]);
  await cluster.apply([GANG, OTHERS, RENAMED].flatMap((ring) => [...clique(ring), `flag,${ring[3]},,`]));
});

afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  assert.deepEqual(mishaps.splice(0), []);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

const visit = (fragment: string, token = cluster.tokens.analyst) => open(browser, cluster.url, fragment, token);
const goTo = (page: Page, name: string) => page.getByRole("navigation").getByRole("link", { name }).click();

async function leaveAndReturn(page: Page, meanwhile = async () => {}) {
  await search(page, OTHERS[0]!);
  await shows(card(page, "Members"), national(OTHERS[0]));
  await meanwhile();
  await page.goBack();
}

test("the page says who is signed in, and offers a reader nothing that would be refused", async () => {
  const page = await visit(`#/subscriber/${GANG[0]}`, cluster.tokens.reader);
  await shows(page.getByRole("banner"), "reader (reader)");
  await shows(card(page, "Subscriber"), "needs an analyst's token");
  assert.equal(await page.getByRole("button", { name: "Flag as fraud" }).count(), 0);
  assert.ok(await page.getByRole("button", { name: "Open a case" }).isDisabled());
  await goTo(page, "Rules");
  assert.ok(await page.getByRole("button", { name: "Store" }).isDisabled());
});

test("the sign-in screen tells of a mark that failed, and not whose it was", async () => {
  const page = await visit(`#/subscriber/${GANG[0]}`);
  await page.route("**/v1/updates?*", (route) => route.fulfill({ status: 401, json: { detail: "revoked" } }));
  await mark(page, "Flag as fraud");
  await page.getByLabel("Token").waitFor();
  await shows(page.getByRole("status"), "Not confirmed");
  assert.doesNotMatch(await page.locator("body").innerText(), /07400/);
  await until("another title", async () => (await page.title()) === "Sign in · Tidewater");
});

test("a mark's reason is in a query's answer, as text", async () => {
  const page = await visit(`#/subscriber/${OTHERS[1]}`);
  await mark(page, "Clear as honest", MARKUP);
  await shows(page.getByRole("status"), "In every score");
  await goTo(page, "Query");
  await press(page, "Who was marked lately, and why?");
  await shows(card(page, "Answer").getByRole("row").filter({ hasText: "analyst" }), MARKUP);
});

test("Back finds a list scrolled as it was left", async () => {
  const top = (list: Locator) => list.evaluate((it) => it.scrollTop);
  for (const [fragment, name] of [
    [`#/subscriber/${GANG[0]}`, "Members"],
    [`#/query/${encodeURIComponent("SELECT * FROM edges")}`, "Answer"],
  ] as const) {
    const page = await visit(fragment);
    const list = card(page, name).locator(".scroll");
    await shows(list, national(GANG[1]));
    await list.evaluate((it) => new Promise((done) => (it.addEventListener("scroll", done), (it.scrollTop = 150))));
    await leaveAndReturn(page);
    await shows(list, national(GANG[1]));
    assert.equal(await top(list), 150, name);
  }
});

test("Back finds a drawing as it was left, though its ring has another label", async () => {
  const labelOf = async (id?: string) => String(JSON.parse(await cluster.request(`subscribers/${id}`)).community);
  const label = await labelOf(RENAMED[3]);
  const staying = RENAMED.filter((id) => id !== label);
  const page = await visit(`#/subscriber/${staying[0]}`);
  const fitted = await drawing(page);
  await press(page, "Zoom in");
  const { zoom } = await drawing(page, ({ zoom }) => zoom > fitted.zoom);
  await leaveAndReturn(page, () =>
    cluster.apply(staying.flatMap((id) => [`expire,${id},${label},`, `expire,${label},${id},`])),
  );
  const found = await drawing(page, ({ nodes }) => nodes.some(({ id }) => id === staying[0]));
  assert.notEqual(await labelOf(staying[0]), label);
  assert.equal(found.zoom, zoom);
});

test("a smaller window gets the whole drawing and four members, and a phone a whole editor", async () => {
  const page = await visit(`#/subscriber/${GANG[0]}`);
  await page.setViewportSize({ width: 1920, height: 1200 });
  await drawing(page, ({ width }) => width > 1000);
  await press(page, "Fit");
  await page.setViewportSize({ width: 1280, height: 800 });
  await drawing(
    page,
    ({ nodes, width, height }) => width < 600 && nodes.every(({ x, y }) => x > 0 && x < width && y > 0 && y < height),
  );
  const bottomOf = (place: Locator) => place.evaluate((it) => it.getBoundingClientRect().bottom);
  const members = card(page, "Members");
  assert.ok((await bottomOf(members.getByRole("row").nth(4))) <= (await bottomOf(members)));

  await page.setViewportSize({ width: 390, height: 844 });
  await goTo(page, "Query");
  assert.ok((await page.getByLabel("SQL").boundingBox())!.width > 340);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
});

test("every page warns while one coordinator is frozen", async () => {
  const page = await visit(`#/subscriber/${GANG[0]}`);
  await cluster.whileFrozen("coordinator-2", () =>
    shows(page.getByRole("alert"), /Not every coordinator is well. 2 of .* 3 .* is silent/),
  );
  await page.getByRole("alert").waitFor({ state: "detached" });
});
