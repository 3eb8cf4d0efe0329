// Doing on a page what an analyst does, and seeing what they see.

import { readFileSync } from "node:fs";
import type { Core } from "cytoscape";
import type { Browser, BrowserContext, Locator, Page } from "playwright-core";
import { VIEWPORT } from "./browser";
import { PATIENCE_MS, until } from "./cluster";

/** Errors in the page, breaches of its content security policy, and requests to anywhere but its gateway. */
export const mishaps: string[] = [];

export const card = (page: Page, name: string) => page.getByRole("region", { name, exact: true });
export const shows = (place: Locator, text: string | RegExp) => place.getByText(text).first().waitFor();
export const press = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).click();

export async function signIn(page: Page, token: string) {
  await page.getByLabel("Token").fill(token);
  await press(page, "Sign in");
}

export async function open(
  browser: Browser | BrowserContext,
  url: string,
  fragment: string,
  token: string,
): Promise<Page> {
  const page = await browser.newPage({ viewport: VIEWPORT });
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => mishaps.push(error.message));
  page.on("console", (message) => message.text().includes("Content Security") && mishaps.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url) || mishaps.push(request.url()));
  await page.goto(`${url}/${fragment}`);
  await signIn(page, token);
  return page;
}

/** Loads the page again without telling it its role, so that it offers what only the gateway will refuse. */
export async function hideRole(page: Page) {
  await page.getByRole("searchbox").waitFor();
  await page.route("**/v1/whoami?*", (route) => route.abort());
  await page.reload();
}

export async function search(page: Page, text: string) {
  await page.getByRole("searchbox").fill(text);
  await page.keyboard.press("Enter");
}

/** Presses one of the buttons that mark a subscriber, gives a reason, and confirms. */
export async function mark(page: Page, name: string, reason = "a test") {
  await press(page, name);
  await page.getByLabel("Reason", { exact: true }).fill(reason);
  await press(page, name);
}

export async function exported(page: Page, format: string): Promise<string> {
  const [download] = await Promise.all([page.waitForEvent("download"), press(page, format)]);
  return readFileSync(await download.path(), "utf8");
}

/** Downloads the open case's report, and opens it. */
export async function reportOf(page: Page): Promise<Page> {
  const report = await page.context().browser()!.newPage();
  await report.setContent(await exported(page, "Report"));
  return report;
}

const canvas = (page: Page) => page.getByRole("img", { name: "Calls among the members" });

/** A canvas has no elements to look at, so this asks Cytoscape where and how it has painted everything. */
function look(page: Page) {
  return canvas(page).evaluate((element) => {
    const view = (element as unknown as { _cyreg?: { cy: Core } })._cyreg?.cy;
    return {
      zoom: view?.zoom() ?? 0,
      width: element.clientWidth,
      height: element.clientHeight,
      nodes: (view?.nodes().toArray() ?? []).map((node) => ({
        ...(node.data() as { id: string; flagged: boolean; isMember: boolean }),
        ...node.renderedPosition(),
        place: node.position(),
        diameter: node.renderedWidth(),
        text: String(node.style("label")),
        fontSize: node.numericStyle("font-size") * view!.zoom(),
      })),
      edges: (view?.edges().toArray() ?? []).map((edge) => ({
        ends: [edge.source().id(), edge.target().id()],
        pointsAt: (["source", "target"] as const)
          .filter((end) => edge.style(`${end}-arrow-shape`) !== "none")
          .map((end) => edge[end]().id()),
        width: edge.numericStyle("width") as number,
        text: String(edge.style("label")),
      })),
    };
  });
}

export type Drawing = Awaited<ReturnType<typeof look>>;

/** The drawing, once there is one that `isReady` accepts. */
export function drawing(page: Page, isReady = (_: Drawing) => true): Promise<Drawing> {
  return until("the drawing", async () => {
    const seen = await look(page);
    return seen.nodes.length > 0 && isReady(seen) ? seen : null;
  });
}

export async function clickOn(page: Page, id: string) {
  const { x, y } = (await drawing(page)).nodes.find((node) => node.id === id)!;
  await canvas(page).click({ position: { x, y } });
}

/** Puts the pointer at a place in the drawing. */
export const pointAt = (page: Page, { x, y }: { x: number; y: number }) => canvas(page).hover({ position: { x, y } });
