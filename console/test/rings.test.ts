// Investigating a small ring and a large one, in a real browser, on a real cluster whose region is Great Britain.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { getCountries, getExampleNumber } from "libphonenumber-js/min";
import examples from "libphonenumber-js/mobile/examples";
import type { Browser } from "playwright-core";
import { writeNumber } from "../src/numbers";
import { launch } from "./browser";
import { Cluster } from "./cluster";
import {
  card,
  clickOn,
  type Drawing,
  drawing,
  exported,
  mark,
  mishaps,
  open,
  pointAt,
  press,
  reportOf,
  search,
  shows,
} from "./page";
import { clique, largeRing, mobiles, national, smallRing } from "./rings";

const SMALL = smallRing();
const LARGE = largeRing();
/** The first calls the second seven times, is called by the third once, and talks both ways with the fourth. */
const [ANN, BEN, CAT, DAN] = ["447400900001", "447400900002", "447400900003", "12025550143"];
const FOUR = [`${ANN},${BEN},7`, `${CAT},${ANN},1`, `${ANN},${DAN},2`, `${DAN},${ANN},30`, `${BEN},${CAT},3`];

let cluster: Cluster;
let browser: Browser;

before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start(["--workers", "2", "--region", "GB"]), launch()]);
  const four = [...FOUR, `${BEN},${DAN},3`, `${CAT},${DAN},3`].map((call) => `insert,${call}`);
  await cluster.apply([...SMALL.updates, ...LARGE.updates, ...four]);
});

afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  assert.deepEqual(mishaps.splice(0), []);
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

const visit = (id?: string) => open(browser, cluster.url, `#/subscriber/${id}`, cluster.tokens.analyst);
const nodeOf = ({ nodes }: Drawing, id?: string) => nodes.find((node) => node.id === id)!;

test("a line shows who called whom and how often, and numbers are written as they are dialled", async () => {
  const page = await visit(ANN);
  const seen = await drawing(page, (seen) => nodeOf(seen, ANN).text.endsWith("07400 900001"));
  assert.ok(nodeOf(seen, DAN).text.endsWith("+1 202 555 0143"));
  const [out, back, both] = [BEN, CAT, DAN].map((id) =>
    seen.edges.find(({ ends }) => ends.includes(ANN) && ends.includes(id))!,
  );
  assert.deepEqual([out!.pointsAt, back!.pointsAt, both!.pointsAt.sort()], [[BEN], [ANN], [DAN, ANN]]);
  assert.deepEqual([out!.text, back!.text, both!.text], ["7", "1", "2 / 30"]);
  assert.ok(back!.width < out!.width && out!.width < both!.width);
  await pointAt(page, nodeOf(seen, BEN));
  await shows(page.getByRole("tooltip"), "07400 900002 scores 0");

  for (const [text, title] of [
    ["(07400) 900-002", "07400 900002"],
    ["001 202 555 0143", "+1 202 555 0143"],
    ["+44 (0)7400 900003", "07400 900003"],
  ]) {
    await search(page, text!);
    await shows(card(page, "Subscriber").getByRole("heading"), title!);
  }
  await search(page, "0740");
  await shows(page.getByRole("search"), "not a whole phone number");
});

test("in every region, the gateway reads a number as the console writes it", async () => {
  for (const region of getCountries()) {
    const id = getExampleNumber(region, examples)!.number.slice(1);
    for (const home of [region, "GB"]) {
      const query = new URLSearchParams({ text: writeNumber(id, home), region: home });
      assert.equal(await cluster.request(`numbers?${query}`), `{"id":${id}}`, String(query));
    }
  }
  // These have a possible length, and their national forms would be read as other ids.
  const unassigned = {
    GB: "446067057881",
    DE: "4914287748979",
    US: "13283055839",
    BR: "5540761822749",
    PL: "48497772671",
  };
  for (const [region, id] of Object.entries(unassigned)) {
    const query = new URLSearchParams({ text: writeNumber(id, region), region });
    assert.equal(await cluster.request(`numbers?${query}`), `{"id":${id}}`, String(query));
  }
  // This would be another subscriber's number, were its zero dropped.
  assert.equal(writeNumber("4407400900001", "GB"), "id:4407400900001");
  assert.equal(writeNumber(ANN, "none"), ANN);
});

test("a member's contacts join the drawing, where nobody else moves, and lead to their own community", async () => {
  const page = await visit(SMALL.members[0]);
  const before = await drawing(page);
  await press(page, "Show contacts");
  const opened = await drawing(page, ({ nodes }) => nodes.length > before.nodes.length);
  const strangers = opened.nodes.filter(({ id, isMember }) => !isMember && id.startsWith("447911"));
  assert.equal(strangers.length, 6);
  for (const { id, place } of before.nodes) assert.deepEqual(nodeOf(opened, id).place, place);

  await press(page, "Zoom in");
  const { zoom } = await drawing(page, ({ zoom }) => zoom > opened.zoom);
  await cluster.apply([`insert,${SMALL.members[0]},${ANN},1`]);
  assert.equal((await drawing(page, ({ nodes }) => nodes.some(({ id }) => id === ANN))).zoom, zoom);
  await cluster.apply([`expire,${SMALL.members[0]},${ANN},`]);
  await drawing(page, ({ nodes }) => nodes.length === opened.nodes.length);
  await press(page, "Fit");

  await clickOn(page, strangers[0]!.id);
  await shows(card(page, "Case"), `${national(strangers[0]!.id)} is not a member`);
  await shows(card(page, "Members"), national(SMALL.members[0]));
  await press(page, "Open its own community");
  await drawing(page, ({ nodes }) => nodes.length === 12 && nodes.every(({ id }) => id.startsWith("447911")));
});

test("a former member of a ring is shown, and reported on, with its own community", async () => {
  const crew = mobiles(1_400_000, 8);
  const [stayers, leavers] = [crew.slice(0, 5), crew.slice(5)];
  await cluster.apply(clique(crew));
  const page = await visit(stayers[0]);
  await shows(card(page, "Members"), national(leavers[0]));
  await cluster.apply(stayers.flatMap((src) => leavers.map((dst) => `expire,${src},${dst},`)));
  await search(page, national(leavers[0]));
  await shows(card(page, "Subscriber").getByRole("heading"), national(leavers[0]));
  await drawing(page, ({ nodes }) => nodes.length === 3 && nodes.every(({ id }) => leavers.includes(id)));
  const text = await (await reportOf(page)).locator("body").innerText();
  assert.deepEqual(
    crew.filter((id) => text.includes(national(id))),
    leavers,
  );
});

test("a case that falls apart gives way to the community of the subscriber on the screen", async () => {
  const crew = mobiles(1_410_000, 6);
  await cluster.apply(clique(crew));
  const page = await visit(crew[5]);
  await drawing(page, ({ nodes }) => nodes.length === 6);
  const apart = crew.flatMap((src, at) => crew.slice(2 * Math.floor(at / 2) + 2).map((dst) => `expire,${src},${dst},`));
  await cluster.apply(apart);
  await drawing(page, ({ nodes }) => nodes.length === 2 && nodes.every(({ id }) => crew.slice(4).includes(id)));
});

test("500 members fit the frame apart, and zooming and dragging bring each to where it can be read", async () => {
  const page = await visit(LARGE.members[40]);
  const whole = await drawing(page, ({ nodes }) => nodes.length === 500);
  for (const node of whole.nodes) {
    assert.ok(node.x > 0 && node.x < whole.width && node.y > 0 && node.y < whole.height && node.diameter >= 6, node.id);
    const nearest = Math.min(
      ...whole.nodes.map(({ id, x, y }) => (id === node.id ? Infinity : Math.hypot(x - node.x, y - node.y))),
    );
    assert.ok(nearest >= nodeOf(whole, LARGE.members[99]).diameter, node.id);
  }
  for (const id of [LARGE.members[40], ...LARGE.members.slice(0, 5)]) assert.ok(nodeOf(whole, id).fontSize >= 10, id);
  await shows(card(page, "Case"), /The busiest 1,500 of 3,\d+ pairs/);
  assert.equal(new Set(whole.edges.flatMap(({ ends }) => ends)).size, 500);

  await pointAt(page, { x: 2, y: 2 });
  await page.mouse.down();
  await pointAt(page, { x: 32, y: 2 });
  await pointAt(page, { x: 62, y: 2 });
  await page.mouse.up();
  await drawing(page, ({ nodes }) => nodes[0]!.x > whole.nodes[0]!.x + 20);
  await page.mouse.wheel(0, -300);
  await drawing(page, ({ zoom }) => zoom > whole.zoom);
  await press(page, "Go to selected");
  await drawing(page, ({ nodes }) => nodes.every(({ fontSize }) => fontSize >= 10));

  // Every line of the selected one is drawn, though most are not among the busiest.
  await search(page, national(LARGE.members[2]));
  await drawing(page, ({ edges }) => edges.filter(({ ends }) => ends.includes(LARGE.members[2]!)).length === 499);
});

test("a mark needs a reason, which the audit log keeps, and the evidence holds the ring with it", async () => {
  const [id, reason] = [LARGE.members[42]!, `<b>Case 7</b> & "SIM box"`];
  const page = await visit(id);
  await mark(page, "Flag as fraud", " ");
  await page.getByLabel("Reason", { exact: true }).fill(reason);
  await page.keyboard.press("Enter");
  await page.getByRole("button", { name: "Remove flag" }).waitFor();
  const lines = cluster.auditLog().filter(({ subscriber }) => subscriber === Number(id));
  assert.deepEqual(
    lines.map((line) => [line.who, line.action, line.reason]),
    [["analyst", "flag", reason]],
  );

  type Member = { id: number; flagged: boolean; explanation: { reasons: unknown[] } };
  const evidence = JSON.parse(await exported(page, "JSON"));
  const members: Member[] = evidence.members;
  assert.deepEqual(members.map((member) => String(member.id)).sort(), LARGE.members.toSorted());
  assert.ok(members.every(({ explanation }) => explanation.reasons.length > 0));
  assert.ok(members.find((member) => member.id === Number(id))!.flagged && evidence.edges.length > 3000);
  assert.ok(cluster.auditLog().some((line) => line.action === "evidence" && line.superstep === evidence.superstep));

  await search(page, national(ANN));
  await shows(card(page, "Members"), national(BEN));
  const report = await reportOf(page);
  assert.match(
    await report.locator("body").innerText(),
    /superstep \d+[^]*by analyst[^]*\+1 202 555 0143\s+07400 900001\s+30\s/,
  );
});
