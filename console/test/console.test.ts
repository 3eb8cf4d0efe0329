// The console that the binary serves, in a real browser, on a real cluster.

import assert from "node:assert/strict";
import { after, afterEach, before, test, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import { launch } from "./browser";
import { Cluster, until } from "./cluster";
import { card, clickOn, drawing, hideRole, mark, mishaps, open, search, shows, signIn } from "./page";
import { clique } from "./rings";

/** Neighbours at the top of the u64 range, which JavaScript's numbers cannot tell apart. */
const GANG = Array.from({ length: 8 }, (_, offset) => String(2n ** 64n - 8n + BigInt(offset)));
const FAMILY = ["447700900101", "447700900102", "447700900103", "447700900104", "447700900105"];
const HUB = "100";

const written = (id: string) => `+44 7700 ${id.slice(6)}`;
const flag = (id?: string) => `flag,${id},,`;

let cluster: Cluster;
let browser: Browser;

before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start(), launch()]);
  const customers = Array.from({ length: 1100 }, (_, offset) => `insert,${HUB},${1000 + offset},1`);
  await cluster.apply([
    ...clique(GANG),
    ...clique(FAMILY),
    ...customers,
    flag(GANG[0]),
    flag(GANG[1]),
    flag(FAMILY[0]),
  ]);
});

afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  assert.deepEqual(mishaps.splice(0), []);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

const visit = (fragment: string, token = cluster.tokens.analyst, url = cluster.url) =>
  open(browser, url, fragment, token);

async function resultOf(id: string | undefined, column: string): Promise<string> {
  return (await cluster.request(`subscribers/${id}`)).match(`"${column}":(\\d+)`)![1]!;
}

test("a wrong token is asked for again, and a reader may look but not flag", async () => {
  const page = await visit("", "tw_guess");
  await shows(page.getByRole("alert"), "unknown");
  await signIn(page, cluster.tokens.reader);
  await hideRole(page);
  await mark(page, "Flag as fraud");
  await shows(page.getByRole("status"), "needs the role analyst");
});

test("whoever signs in after a revocation gets a new page, whose first read brings no floor", async () => {
  const page = await visit("");
  await shows(card(page, "Alerts"), "Watching");
  await page.route("**/v1/**", (route) => route.fulfill({ status: 401, json: { detail: "revoked" } }));
  await page.getByLabel("Token").waitFor();
  await page.unroute("**/v1/**");
  const isFirstRead = (url: string) => url.includes("/v1/status") && !url.includes("min_superstep");
  await Promise.all([
    page.waitForEvent("load"),
    page.waitForRequest((request) => isFirstRead(request.url())),
    signIn(page, cluster.tokens.reader),
  ]);
});

test("the top ring opens by itself, drawn with its flagged members marked and its numbers whole", async () => {
  const page = await visit("");
  await shows(card(page, "Case").getByRole("heading"), await resultOf(GANG[0], "community"));
  const { nodes, edges } = await drawing(page);
  assert.deepEqual(
    nodes.map(({ id, flagged }) => (flagged ? `${id}, flagged` : id)).sort(),
    GANG.map((id, at) => (at < 2 ? `${id}, flagged` : id)),
  );
  assert.equal(edges.length, clique(GANG).length);

  await clickOn(page, GANG[7]!);
  await shows(card(page, "Subscriber"), GANG[7]!);
  const part = async (name: string) =>
    Number(await card(page, "Subscriber").getByLabel(name, { exact: true }).innerText());
  assert.equal(await part("Score"), Number(await resultOf(GANG[7], "score")));
  assert.equal(await part("Score"), (await part("Risk")) + (await part("Share of ring")));
  await shows(card(page, "Contacts").getByRole("row").nth(1), "flagged");
  const added = await card(page, "Contacts").locator("tbody b, tfoot b").allInnerTexts();
  assert.equal(Math.round(10 * added.reduce((sum, text) => sum + Number(text), 0)), 10 * (await part("Score")));

  await card(page, "Rankings")
    .getByRole("button", { name: written(await resultOf(FAMILY[0], "community")) })
    .click();
  await shows(card(page, "Members"), written(FAMILY[4]!));
  await page.getByRole("tab", { name: "Suspects" }).click();
  await shows(card(page, "Rankings").getByRole("row").nth(1), GANG[2]!);
});

test("flagging, clearing and unflagging show in the graph, the score and the alerts", async () => {
  const [id, page] = [GANG[6]!, await visit(`#/subscriber/${GANG[6]}`)];
  const score = await resultOf(id, "score");
  await card(page, "Alerts").getByRole("spinbutton").fill("1000");
  await page.keyboard.press("Tab");
  await shows(card(page, "Alerts"), "No score has crossed 1000");

  await mark(page, "Flag as fraud");
  await drawing(page, ({ nodes }) => nodes.some((node) => node.id === id && node.flagged));
  await shows(card(page, "Alerts"), `${id}${score} → 1000`);
  assert.equal(await resultOf(id, "score"), "1000");
  await mark(page, "Remove flag");
  await shows(card(page, "Alerts"), `${id}1000 → ${score}`);
  await shows(card(page, "Subscriber").getByLabel("Score"), score);
  await mark(page, "Flag as fraud");
  await shows(card(page, "Subscriber").getByLabel("Score"), "1000");
  await mark(page, "Clear as honest");
  await shows(card(page, "Subscriber").getByLabel("Score"), score);
  await mark(page, "Remove clearance");
  await page.getByRole("button", { name: "Clear as honest" }).waitFor();
  // A source for each page would in time use up the token's budget of them.
  const { sources } = JSON.parse(await cluster.request("sources"));
  const kinds = sources.map(({ source, gaps }: { source: string; gaps: number }) => `${source.split(":")[0]} ${gaps}`);
  assert.deepEqual(kinds, ["reserved 0", "test 0"]);
});

test("alerts hold still under the pointer, and say when older ones have been dropped", async () => {
  const page = await visit(`#/subscriber/${HUB}`);
  const alerts = card(page, "Alerts");
  const flags = (first: number, count: number) => Array.from({ length: count }, (_, at) => flag(String(first + at)));
  await shows(alerts, "Watching");
  await cluster.apply(flags(50_000, 1));
  await alerts.getByRole("link", { name: "50000" }).hover();
  await cluster.apply(flags(50_001, 5));
  await shows(alerts, /5 newer alerts|50005/);
  await page.mouse.down();
  await page.mouse.up();
  await page.waitForURL(/\d{5}$/);
  assert.ok(page.url().endsWith("50000"), page.url());

  await page.mouse.move(0, 0);
  await shows(alerts, "50005");
  await cluster.apply(flags(51_000, 500));
  await shows(alerts, "Only the latest 500 of 506 are kept");
});

test("search takes a phone number, pages through a hub, and says so if nobody has the number", async () => {
  const page = await visit("");
  await search(page, "+44 7700 900-103");
  await shows(card(page, "Members"), "+44 7700 900101");
  await search(page, HUB);
  await shows(card(page, "Contacts"), "0 of 1,100 contacts count");
  await page.getByRole("tab", { name: "Contacts" }).click();
  await page.getByRole("button", { name: "Next" }).click();
  await shows(card(page, "Contacts").getByRole("row").nth(1), "1050");
  await search(page, "7");
  await shows(card(page, "Subscriber"), "no calls in the graph");
});

test("search finds the very number that a spreadsheet has given decimals, and refuses one that it has rounded", async () => {
  const page = await visit(`#/subscriber/${HUB}`);
  for (const text of ["4.47701E+11", "447700900103.5"]) {
    await search(page, text);
    await shows(page.getByRole("search"), "Not found");
    assert.ok(page.url().endsWith(`#/subscriber/${HUB}`), text);
  }
  for (const [text, id] of [
    ["447700900103.0", "447700900103"],
    ["100.0", "100"],
    ["447700900103,0", "447700900103"],
  ]) {
    const before = page.url();
    await search(page, text!);
    await page.waitForURL((url) => url.href !== before);
    assert.equal(page.url().split(":").at(-1), id, text);
  }
});

test("no read is from before an alert that the page has shown", async () => {
  const [page, superstep] = [await visit("#/cluster"), 2 ** 40];
  const id = JSON.parse(await cluster.request("status")).cluster;
  const body = `id: ${id}:${superstep}\ndata: ${JSON.stringify({ type: "gap", after: 0, superstep })}\n\n`;
  await page.route("**/v1/alerts?*", (route) => route.fulfill({ contentType: "text/event-stream", body }));
  const reading = page.waitForRequest((request) => request.url().includes(`min_superstep=${superstep}`));
  await page.getByRole("link", { name: "Investigate" }).click();
  await reading;
});

test("a case stays with its members when the one who gave it its label leaves", async () => {
  const crew = ["501", "502", "503", "504", "505", "506"];
  await cluster.apply(clique(crew));
  const label = await resultOf(crew[0], "community");
  const page = await visit(`#/subscriber/${label}`);
  await shows(card(page, "Case").getByRole("heading"), label);
  const expiries = crew.flatMap((id) => [`expire,${label},${id},`, `expire,${id},${label},`]);
  await cluster.apply([...expiries, `insert,${label},900,1`]);
  await shows(card(page, "Case"), "Of the 6 members then, 5 are still here");
  await shows(
    card(page, "Case").getByRole("heading"),
    await resultOf(
      crew.find((id) => id !== label),
      "community",
    ),
  );
});

/** A cluster in which every loss takes a new epoch, and a way to open its pages. */
async function withoutRepairs(context: TestContext) {
  const cluster = await Cluster.start(["--workers", "3", "--repairs", "false"]);
  context.after(() => cluster.stop());
  await cluster.apply([...clique(GANG), flag(GANG[0])]);
  return { cluster, visit: (fragment: string) => visit(fragment, cluster.tokens.analyst, cluster.url) };
}

test("the cluster page shows freshness, workers and a failure, and the alerts own up to their gap", async (context) => {
  const { cluster, visit } = await withoutRepairs(context);
  const [page, watcher] = [await visit("#/cluster"), await visit("")];
  await shows(card(page, "Workers"), "worker-2");
  await until("a measured freshness", async () => {
    await cluster.apply(["insert,1,2,1"]);
    return /\d m?s/.test(await page.getByLabel("Freshness p99").innerText());
  });
  await shows(card(page, "Cut"), "66.7%");
  await shows(card(watcher, "Alerts"), "Watching");

  cluster.kill("worker-1");
  await shows(card(page, "Failures and changes"), /worker-1/);
  await shows(card(watcher, "Alerts"), "Gap");
});

test("a cluster that keeps failing does not look well", async (context) => {
  const { cluster, visit } = await withoutRepairs(context);
  const page = await visit("");
  for (const worker of ["worker-0", "worker-2", "worker-1", "worker-0"]) {
    cluster.kill(worker);
    await cluster.apply(["insert,1,2,1"]);
  }
  await shows(page.getByRole("alert"), /Results may be out of date: \d+ epochs began lately/);
  await cluster.withoutLog(() => shows(card(page, "Alerts"), "Alerts may be late"));
});

test("each replica is shown, and every page says when only one is in step or one is a shadow", async (context) => {
  const pair = await Cluster.start(["--workers", "1", "--replicas", "2"]);
  context.after(() => pair.stop());
  await pair.apply(clique(FAMILY));
  const page = await visit("#/cluster", pair.tokens.analyst, pair.url);
  const analyst = await visit("", pair.tokens.analyst, pair.url);
  const row = (replica: number) =>
    card(page, "Replicas")
      .getByRole("row")
      .nth(1 + replica);
  const bothInStep = async () => {
    await Promise.all([shows(row(0), /^In step/), shows(row(1), /^In step/)]);
    await page.getByRole("alert").waitFor({ state: "detached" });
  };
  await bothInStep();
  await Promise.all(["worker-0", "worker-1"].map((name) => shows(card(page, "Workers"), name)));

  pair.kill("worker-1", "SIGSTOP");
  await shows(row(1), "Out of step");
  assert.doesNotMatch(await row(1).innerText(), /up to date/);
  await shows(analyst.getByRole("alert"), /ONLY 1 OF 2 REPLICAS IN STEP/);
  pair.kill("worker-1");
  await bothInStep();

  pair.order("shadow", "start");
  await shows(row(1), "Shadow, in step");
  await shows(page.getByRole("alert"), "replica 1 is a shadow");
  await Promise.all([page.close(), analyst.close()]);
});

test("every page names a program that is switched off, until it is on again", async (context) => {
  const two = await Cluster.start(["--workers", "1"], "fraud,cdlp");
  context.after(() => two.stop());
  await two.apply(clique(FAMILY));
  const page = await visit("#/cluster", two.tokens.analyst, two.url);
  two.order("program", "off", "cdlp");
  const notice = page.getByRole("alert").getByText("cdlp is switched off, since it was stopped by an operator");
  await notice.waitFor();
  two.order("program", "on", "cdlp");
  await notice.waitFor({ state: "detached" });
  await page.close();
});

test("by default a ring without a flag opens by itself, with the reasons for a member's score", async (context) => {
  const plain = await Cluster.start(["--workers", "2"], "");
  context.after(() => plain.stop());
  const victims = Array.from({ length: 1600 }, (_, offset) => `insert,${GANG[offset % 8]},${1000 + offset},1`);
  await plain.apply([...clique(GANG), ...victims]);
  const page = await visit("", plain.tokens.analyst, plain.url);
  await shows(card(page, "Case"), "from its members' scores");
  const reasons = page.getByRole("list", { name: "Reasons" });
  await shows(reasons, "of its 207 contacts, and calls go both ways with 0");
  const named = await reasons.getByRole("link").allTextContents();
  assert.ok(
    named.some((id) => GANG.includes(id)),
    named.join(),
  );

  await mark(page, "Clear as honest");
  await shows(reasons, "An analyst has cleared it");
  await page.close();
});
