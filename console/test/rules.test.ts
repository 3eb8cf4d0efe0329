// The stored rules.

import assert from "node:assert/strict";
import { test } from "node:test";
import { launch } from "./browser";
import { Cluster } from "./cluster";
import { card, mishaps, open, press, shows } from "./page";

test("a rule is tried, stored, followed and dropped, and never takes a colleague's name", async (context) => {
  const [cluster, browser] = await Promise.all([Cluster.start(["--workers", "1"], "suspicion,degrees"), launch()]);
  context.after(() => Promise.all([browser.close(), cluster.stop()]));
  const calls = (caller: number) => [1, 2, 3].map((nth) => `insert,${caller},${caller * 100 + nth},1`);
  await cluster.apply([...calls(101), ...calls(102), "insert,7,102,1"]);
  const page = await open(browser, cluster.url, "#/rules", cluster.tokens.analyst);
  const write = (label: string, text: string) => page.getByRole("textbox", { name: label }).fill(text);
  await shows(card(page, "Rules"), "No rule has been stored");

  await write("When", "out_degree = 0");
  await press(page, "Test");
  await shows(card(page, "Matches"), "not in the graph");
  await write("Name", "busy");
  await write("When", "out_degree >= 3 AND NOT flagged -- many");
  await write("Until", "in_degree > 0");
  await press(page, "Test");
  await shows(card(page, "Matches"), "1 number in superstep");
  await shows(card(page, "Matches"), "101");
  await press(page, "Store");
  await shows(card(page, "Rules"), "busy");

  await press(page, "New rule");
  await write("Name", "busy");
  await write("When", "flagged");
  await press(page, "Store");
  await shows(page.getByRole("alert"), "there is another rule called busy");

  await card(page, "Rules").getByRole("button", { name: "busy" }).click();
  await press(page, "Follow");
  await shows(card(page, "Alerts"), "Nobody has begun or ceased to match");
  await cluster.apply(calls(103));
  await shows(card(page, "Alerts").getByRole("row").filter({ hasText: "103" }), "matches");

  await page.getByRole("link", { name: "Rules" }).click();
  await press(page, "Drop");
  await press(page, "Drop it, and stop its feeds");
  await shows(card(page, "Rules"), "No rule has been stored");
  assert.deepEqual(mishaps, []);
});

test("a rule is changed or dropped only as it was seen, and never by a double-click", async (context) => {
  const [cluster, browser] = await Promise.all([Cluster.start(["--workers", "1"], "suspicion"), launch()]);
  context.after(() => Promise.all([browser.close(), cluster.stop()]));
  await cluster.apply(["insert,1,2,1"]);
  const colleague = (when: string) => cluster.order("rule", "create", "high", "--when", when, "--replace");
  const stored = async () => JSON.parse(await cluster.request("rules")).rules[0]?.when;
  colleague("score >= 800");
  const page = await open(browser, cluster.url, "#/rules", cluster.tokens.analyst);
  const [form, when] = [page.getByRole("form", { name: "Rule" }), page.getByRole("textbox", { name: "When" })];
  await card(page, "Rules").getByRole("button", { name: "high" }).click();

  await page.getByRole("button", { name: "Drop", exact: true }).dblclick();
  await press(page, "Keep it");
  assert.equal(await stored(), "score >= 800");

  colleague("score >= 700");
  await page.getByRole("link", { name: "Cluster" }).click();
  await page.goBack();
  await shows(form, /somebody else has changed it to score >= 700/);
  await when.fill("score >= 850");
  assert.ok(await page.getByRole("button", { name: "Replace" }).isDisabled());
  await press(page, "Go on from there");

  // This time the colleague's change comes while the analyst's is on its way.
  await page.route("**/v1/rules/create?*", (route) => (colleague("score >= 600"), route.continue()), { times: 1 });
  await press(page, "Replace");
  await shows(page.getByRole("alert"), "nothing was changed");
  assert.equal(await stored(), "score >= 600");
  await press(page, "Go on from there");
  await press(page, "Replace");
  await shows(form, "Stored");
  assert.equal(await stored(), "score >= 850");
  assert.deepEqual(mishaps, []);
});
