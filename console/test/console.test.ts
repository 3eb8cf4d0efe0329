// The console that the binary serves, in a real browser, on a real cluster.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import type { Browser, Locator, Page } from "playwright-core";
import { launch, VIEWPORT } from "./browser";
import { Cluster, PATIENCE_MS, until } from "./cluster";

/** Neighbours at the top of the u64 range, which JavaScript's numbers cannot tell apart. */
const GANG = Array.from({ length: 8 }, (_, offset) => String(2n ** 64n - 8n + BigInt(offset)));
const FAMILY = ["447700900101", "447700900102", "447700900103", "447700900104", "447700900105"];
const HUB = "100";

const clique = (ids: string[]) => ids.flatMap((src, at) => ids.slice(at + 1).map((dst) => `insert,${src},${dst},4`));
const flag = (id?: string) => `flag,${id},,`;

let cluster: Cluster;
let browser: Browser;
const mishaps: string[] = [];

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

async function signIn(page: Page, token: string) {
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}

async function visit(fragment: string, token = cluster.tokens.analyst): Promise<Page> {
  const page = await browser.newPage({ viewport: VIEWPORT });
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => mishaps.push(error.message));
  page.on("console", (message) => message.text().includes("Content Security") && mishaps.push(message.text()));
  page.on("request", (request) => request.url().startsWith(cluster.url) || mishaps.push(request.url()));
  await page.goto(`${cluster.url}/${fragment}`);
  await signIn(page, token);
  return page;
}

const card = (page: Page, name: string) => page.getByRole("region", { name, exact: true });
const shows = (place: Locator, text: string | RegExp) => place.getByText(text).first().waitFor();

async function resultOf(id: string | undefined, column: string): Promise<string> {
  return (await cluster.request(`subscribers/${id}`)).match(`"${column}":(\\d+)`)![1]!;
}

test("a wrong token is asked for again, and a reader may look but not flag", async () => {
  const page = await visit("", "tw_guess");
  await shows(page.getByRole("alert"), "unknown");
  await signIn(page, cluster.tokens.reader);
  await page.getByRole("button", { name: "Flag as fraud" }).click();
  await shows(page.getByRole("status"), "needs the role analyst");
});

test("the top ring opens by itself, drawn with its flagged members marked and its numbers whole", async () => {
  const page = await visit("");
  await shows(card(page, "Case").getByRole("heading"), await resultOf(GANG[0], "community"));
  const drawn = await card(page, "Case")
    .getByRole("link")
    .evaluateAll((links) => links.map((link) => link.ariaLabel));
  assert.deepEqual(
    drawn.sort(),
    GANG.map((id, at) => (at < 2 ? `${id}, flagged` : id)),
  );
  assert.equal(await card(page, "Case").locator("line").count(), clique(GANG).length);

  await card(page, "Case").getByRole("link", { name: GANG[7] }).click();
  await shows(card(page, "Subscriber"), GANG[7]!);
  const part = async (name: string) =>
    Number(await card(page, "Subscriber").getByLabel(name, { exact: true }).innerText());
  assert.equal(await part("Score"), Number(await resultOf(GANG[7], "score")));
  assert.equal(await part("Score"), (await part("Risk")) + (await part("Share of ring")));
  await shows(card(page, "Contacts").getByRole("row").nth(1), "flagged");

  await card(page, "Rankings")
    .getByRole("button", { name: await resultOf(FAMILY[0], "community") })
    .click();
  await shows(card(page, "Members"), FAMILY[4]!);
  await page.getByRole("tab", { name: "Suspects" }).click();
  await shows(card(page, "Rankings").getByRole("row").nth(1), GANG[2]!);
});

test("flagging, clearing and unflagging show in the graph, the score and the alerts", async () => {
  const [id, page] = [GANG[6]!, await visit(`#/subscriber/${GANG[6]}`)];
  const score = await resultOf(id, "score");
  await card(page, "Alerts").getByRole("spinbutton").fill("1000");
  await page.keyboard.press("Tab");
  await shows(card(page, "Alerts"), "No score has crossed 1000");

  await page.getByRole("button", { name: "Flag as fraud" }).click();
  await card(page, "Case")
    .getByRole("link", { name: `${id}, flagged` })
    .waitFor();
  await shows(card(page, "Alerts"), `${id}${score} → 1000`);
  assert.equal(await resultOf(id, "score"), "1000");
  await page.getByRole("button", { name: "Remove flag" }).click();
  await shows(card(page, "Alerts"), `${id}1000 → ${score}`);
  await shows(card(page, "Subscriber").getByLabel("Score"), score);
  await page.getByRole("button", { name: "Flag as fraud" }).click();
  await shows(card(page, "Subscriber").getByLabel("Score"), "1000");
  await page.getByRole("button", { name: "Clear as honest" }).click();
  await shows(card(page, "Subscriber").getByLabel("Score"), score);
  await page.getByRole("button", { name: "Remove clearance" }).click();
  await page.getByRole("button", { name: "Clear as honest" }).waitFor();
  // A source for each page would in time use up the token's budget of them.
  const { sources } = JSON.parse(await cluster.request("sources"));
  const kinds = sources.map(({ source, gaps }: { source: string; gaps: number }) => `${source.split(":")[0]} ${gaps}`);
  assert.deepEqual(kinds, ["reserved 0", "test 0"]);
});

test("search takes a phone number, pages through a hub, and says so if nobody has the number", async () => {
  const page = await visit("");
  const search = async (text: string) => {
    await page.getByRole("searchbox").fill(text);
    await page.keyboard.press("Enter");
  };
  await search("+44 7700 900-103");
  await shows(card(page, "Members"), FAMILY[0]!);
  await search(HUB);
  await shows(card(page, "Contacts"), "0 of 1,100 contacts count");
  await page.getByRole("tab", { name: "Contacts" }).click();
  await page.getByRole("button", { name: "Next" }).click();
  await shows(card(page, "Contacts").getByRole("row").nth(1), "1050");
  await search("7");
  await shows(card(page, "Subscriber"), "no calls in the graph");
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

test("the cluster page shows freshness, workers and a failure, and the alerts own up to their gap", async () => {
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

test("a cluster that keeps failing does not look well", async () => {
  const page = await visit("");
  for (const worker of ["worker-0", "worker-2", "worker-1", "worker-0"]) {
    cluster.kill(worker);
    await cluster.apply(["insert,1,2,1"]);
  }
  await shows(page.getByRole("alert"), /Results may be out of date: \d+ epochs began lately/);
  await shows(card(page, "Alerts"), "Alerts may be late");
});
