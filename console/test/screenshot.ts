// Takes the pictures in docs/images/. Those of rings need only the dev build: npm run screenshot
// That of the cluster needs a running `tidewater demo`: npm run screenshot -- http://127.0.0.1:7400

import { launch, VIEWPORT } from "./browser";
import { Cluster } from "./cluster";
import { card, drawing, press, search, shows, signIn } from "./page";
import { largeRing, smallRing } from "./rings";

const browser = await launch();
const page = await browser.newPage({ viewport: VIEWPORT, deviceScaleFactor: 1.25 });

async function take(name: string) {
  await page.mouse.move(0, 0);
  // The drawing is sharpened a moment after it has stopped moving, and nothing says when.
  await page.waitForTimeout(2000);
  await page.screenshot({ path: `../docs/images/${name}.png` });
}

if (process.argv[2]) {
  await page.goto(`${process.argv[2]}/#/cluster`);
  await page.getByRole("cell", { name: "worker-0", exact: true }).waitFor();
  await take("console-cluster");
} else {
  const cluster = await Cluster.start(["--workers", "2", "--region", "GB"]);
  const [small, large] = [smallRing(), largeRing()];
  const others = [9, 11, 13, 14, 18, 20, 21, 23, 25].flatMap((size) => smallRing(size, size * 1_234_567).updates);
  await cluster.apply([...small.updates, ...large.updates, ...others]);
  await page.goto(`${cluster.url}/#/subscriber/${small.members[9]}`);
  await signIn(page, cluster.tokens.analyst);
  await shows(card(page, "Alerts"), "Watching");
  await cluster.apply(smallRing(12, 99).updates);
  await take("console");

  await press(page, "Enlarge");
  await search(page, large.members[140]!);
  await drawing(page, ({ nodes }) => nodes.length === large.members.length);
  await page.getByRole("searchbox").fill("");
  await page.getByRole("searchbox").blur();
  await take("console-large-ring");
  await cluster.stop();
}
await browser.close();
