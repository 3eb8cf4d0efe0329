// What the console says of a cluster that is not well. Several clusters run side by side, each with its tests in turn.

import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";
import type { Browser, Page, Response } from "playwright-core";
import { clock } from "../src/format";
import { launch } from "./browser";
import { Cluster, until } from "./cluster";
import { card, mishaps, open, shows } from "./page";
import { clique } from "./rings";

let browser: Browser;

before(async () => void (browser = await launch()));
after(async () => {
  await browser?.close();
  assert.deepEqual(mishaps, []);
});

async function watch(context: TestContext, cluster: Cluster): Promise<Page> {
  const page = await open(browser, cluster.url, "#/cluster", cluster.tokens.reader);
  context.after(() => page.close());
  await shows(card(page, "Workers"), "worker-0");
  return page;
}

const figure = (page: Page, name: string) => page.getByLabel(name, { exact: true }).locator(".value");
const workerRow = (page: Page, name: string) => card(page, "Workers").getByRole("row").filter({ hasText: name });
const isGreen = async (page: Page) => (await page.locator(".health-badge.good").count()) === 1;

describe("clusters that are harmed", { concurrency: true }, () => {
  test("the alerts do not claim to be watching through a gateway that has fallen silent", async (context) => {
    const frozen = await Cluster.start(["--workers", "1"]);
    context.after(() => frozen.stop());
    const page = await open(browser, frozen.url, "", frozen.tokens.analyst);
    await shows(card(page, "Alerts"), "Watching");
    frozen.kill("gateway-0", "SIGSTOP");
    await shows(card(page, "Alerts"), "Connecting").finally(() => frozen.kill("gateway-0", "SIGCONT"));
    await shows(card(page, "Alerts"), "Watching");
    await page.close();
  });

  test("ten tabs of one browser all follow the alerts without HTTP/2", async (context) => {
    const [cluster, profile] = [await Cluster.start(["--workers", "1"]), await browser.newContext()];
    context.after(() => profile.close().then(() => cluster.stop()));
    await cluster.apply(["insert,1,2,1"]);
    const tabs: Page[] = [];
    while (tabs.length < 10) {
      tabs.push(await open(profile, cluster.url, "", cluster.tokens.reader));
      await shows(card(tabs.at(-1)!, "Alerts"), "Watching");
    }
    await cluster.apply(["flag,7788,,"]);
    for (const tab of tabs) await shows(card(tab, "Alerts"), "7788");
  });

  test("an alert that a frozen gateway tells late has the time of its crossing, and the charts have a gap", async (context) => {
    const cluster = await Cluster.start(["--workers", "1"]);
    context.after(() => cluster.stop());
    await cluster.apply(["insert,1,2,1"]);
    const page = await open(browser, cluster.url, "", cluster.tokens.reader);
    context.after(() => page.close());
    await shows(card(page, "Alerts"), "Watching");
    await until("a sample", async () => JSON.parse(await cluster.request("timeline")).samples.length > 1);
    let crossed = 0;
    await cluster.whileFrozen("gateway-0", async () => {
      const position = await cluster.write(["insert,1,2,1", "flag,77,,"], 1);
      crossed = 1000 * JSON.parse(await cluster.request(`status?min_cutoff=${position}`, {}, 1)).stream_time;
      await until("the alert to be overdue", () => Date.now() > crossed + 8000);
    });
    const row = card(page, "Alerts").getByRole("row").filter({ hasText: "77" });
    assert.equal((await row.innerText()).match(/\d\d:\d\d:\d\d/)?.[0], clock(crossed));

    await page.getByRole("link", { name: "Cluster" }).click();
    await shows(card(page, "Failures and changes"), "this gateway stood still");
    const chart = card(page, "Cut");
    const { width } = await until("the chart", () => chart.locator(".u-over").boundingBox());
    const seen = new Set<string>();
    await until("a gap in the chart", async () => {
      for (let x = 2; x < width; x += width / 20) {
        await chart.locator(".u-over").hover({ position: { x, y: 20 } });
        seen.add(await chart.locator(".u-value").last().innerText());
      }
      return seen.has("–") && seen.has("0.0%");
    });
  });

  test("the loss of all workers or of most coordinators has a row that says so", async (context) => {
    const cluster = await Cluster.start(["--workers", "3"]);
    context.after(() => cluster.stop());
    await cluster.apply(["insert,1,2,1"]);
    const page = await watch(context, cluster);
    const row = (words: string) =>
      card(page, "Failures and changes").getByRole("row").filter({ hasText: words }).first();
    const workers = ["worker-0", "worker-1", "worker-2"];
    for (const [nodes, words] of [
      [["coordinator-0", "coordinator-1"], "too few coordinators answer"],
      [workers, "can reach no worker"],
    ] as const) {
      await until("a green badge", () => isGreen(page));
      nodes.forEach((name) => cluster.kill(name, "SIGSTOP"));
      await shows(row(words), "under way").finally(() => nodes.forEach((name) => cluster.kill(name, "SIGCONT")));
      await shows(row(words), /^for [\d.]+ m?s$/);
    }
    // One that thaws late is repaired away, and is a spare until it has been taken in again.
    await until(
      "all workers to be at work",
      async () => JSON.parse(await cluster.request("status")).worker_count === 3,
    );
    await until("a green badge", () => isGreen(page));
    await cluster.restart();
    await row("all 3 workers have restarted").waitFor();
    await row("this gateway has started").waitFor();
  });

  describe("two replicas and a spare", { concurrency: false }, () => {
    let cluster: Cluster;
    before(async () => {
      cluster = await Cluster.start(["--workers", "2", "--replicas", "2", "--spares", "1"]);
      await cluster.apply(clique(["1", "2", "3", "4", "5"]));
    });
    after(() => cluster?.stop());

    test("the headlines are one replica's, and name it", async (context) => {
      const page = await watch(context, cluster);
      // The status's own figures are of whichever replica is ahead, so here they are made to differ from the rest.
      await page.route("**/v1/status?*", async (route) => {
        const response = await route.fetch();
        const status = await response.json();
        const replicas = status.replicas.map((it: { replica: number }) => ({ ...it, moves: 100 + it.replica }));
        await route.fulfill({ response, json: { ...status, moves: 999, replicas } });
      });
      await shows(figure(page, "Moved"), /^(10.|999)$/);
      assert.match(
        await page.locator("main").innerText(),
        /Figures of\s+Replica (\d)[^]*Subscribers\s+5\s[^]*Moved\s+10\1\s/,
      );
      await page.unrouteAll({ behavior: "ignoreErrors" });
    });

    test("a spare is listed, and a frozen worker as silent and then as back", async (context) => {
      const page = await watch(context, cluster);
      await shows(card(page, "Workers"), /^spare$/);
      await until("a green badge", () => isGreen(page));
      await cluster.whileFrozen("worker-1", async () => {
        await shows(workerRow(page, "worker-1"), "silent");
        await shows(page.getByRole("alert"), "worker-1 is silent");
        await cluster.apply(["insert,1,2,1"]);
        await shows(card(page, "Failures and changes"), "worker-1");
        assert.ok(!(await isGreen(page)));
      });
      await shows(workerRow(page, "worker-1"), /^(at work|spare)$/);
      await until("a green badge", () => isGreen(page));
      assert.doesNotMatch(await page.locator("main").innerText(), /worker \d/i, "a rank is no name");
    });

    test("a failure keeps its place and its time when the gateway is killed too", async (context) => {
      const page = await watch(context, cluster);
      const history = card(page, "Failures and changes");
      cluster.kill("worker-2");
      await shows(history, "worker-2");
      await until("a green badge", () => isGreen(page));
      const rows = () => history.locator("tbody tr:not(.outage)").allInnerTexts();
      const before = await until("every time to be known", async () => {
        const texts = await rows();
        return texts.some((text) => /^by |under way/.test(text)) ? null : texts;
      });
      cluster.kill("gateway-0");
      await cluster.apply([]);
      await page.reload();
      await shows(history, "worker-");
      assert.deepEqual((await rows()).slice(-before.length), before);
    });
  });

  describe("one worker", { concurrency: false }, () => {
    let cluster: Cluster;
    before(async () => {
      cluster = await Cluster.start(["--workers", "1"]);
      await cluster.apply(["insert,1,2,1"]);
    });
    after(() => cluster?.stop());

    /** Sends calls through a gateway until the page shows them arriving. */
    const keepWriting = (page: Page, gateway: number, isEnough = async () => true) =>
      until("arrivals", async () => {
        await cluster.write(Array(20).fill("insert,1,2,1"), gateway);
        return /^[1-9]/.test(await figure(page, "Arriving").innerText()) && isEnough();
      });

    test("the rate of arrivals includes another gateway's", async (context) => {
      const page = await watch(context, cluster);
      await keepWriting(page, 1);
      await shows(figure(page, "Arriving"), /^0$/);
    });

    test("with every worker frozen, arrivals and the lag are shown, and no spike afterwards", async (context) => {
      const page = await watch(context, cluster);
      const isBehind = async () => /^([2-9]|\d\d+)\.\d s$/.test(await figure(page, "Results behind").innerText());
      const rates = async () => {
        const legend = await card(page, "Updates").locator(".u-value").allInnerTexts();
        return [await figure(page, "Arriving").innerText(), ...legend.slice(1)];
      };
      // The last reading is taken after the page has had the sample in which the backlog became readable.
      let answersSinceBacklog = 0;
      const countAnswer = async (response: Response) => {
        if (!response.url().includes("timeline")) return;
        const text = await response.text().catch(() => "");
        if (answersSinceBacklog > 0 || /"updates":[1-9]/.test(text)) answersSinceBacklog++;
      };
      await cluster.whileFrozen("worker-0", async () => {
        await keepWriting(page, 0, isBehind);
        await until("the arrivals to end", async () => (await rates()).every((rate) => rate === "0"));
        page.on("response", countAnswer);
      });
      await until("the backlog to be served", async () => {
        assert.doesNotMatch((await rates()).join(), /[1-9]/);
        return answersSinceBacklog > 1;
      });
    });

    test("a frozen gateway is told before any request to it has timed out, and its figures are greyed", async (context) => {
      const page = await watch(context, cluster);
      await until("a green badge", () => isGreen(page));
      const failed: string[] = [];
      page.on("requestfailed", (request) => failed.push(request.url()));
      const filter = () => card(page, "Workers").evaluate((element) => getComputedStyle(element).filter);
      await cluster.whileFrozen("gateway-0", async () => {
        await shows(page.getByRole("alert"), "the gateway does not answer");
        assert.deepEqual([failed, await filter(), await isGreen(page)], [[], "grayscale(1)", false]);
        await shows(workerRow(page, "worker-0"), "not known");
      });
      await until("a green badge", () => isGreen(page));
      assert.equal(await filter(), "none");
    });
  });

  describe("a worker that fills up", { concurrency: false }, () => {
    let cluster: Cluster;
    before(async () => {
      cluster = await Cluster.start(["--workers", "1", "--memory-limit", "128MiB", "--checkpoint-interval", "100ms"]);
    });
    after(() => cluster?.stop());

    test("full memory has a banner", async (context) => {
      const page = await watch(context, cluster);
      await until("a green badge", () => isGreen(page));
      let next = 100;
      let wasFull = false;
      // The first peak of memory can pass between two of the page's polls, so the writes go on until it has seen one.
      await until("the banner", async () => {
        const strangers = Array.from({ length: 10_000 }, () => `insert,${next++},${next++},1`);
        await cluster.offer(strangers);
        wasFull ||= JSON.parse(await cluster.request("status")).memory_full;
        if (!wasFull) return false;
        // Both are read at one instant, since the next poll may clear the banner.
        const banner = page.getByRole("alert").getByText("memory is full").filter({ visible: true });
        const greenBadges = await banner.evaluateAll((banners) =>
          banners.some((it) => it.isConnected && it.textContent?.includes("memory is full"))
            ? document.querySelectorAll(".health-badge.good").length
            : null,
        );
        if (greenBadges === null) return false;
        assert.equal(greenBadges, 0);
        return true;
      });
    });

    test("a store that refuses checkpoints has a banner", async (context) => {
      const page = await watch(context, cluster);
      cluster.breakStore();
      await cluster.apply(["expire,100,101,"]);
      await shows(page.getByRole("alert"), "The store is refusing checkpoints");
    });
  });
});
