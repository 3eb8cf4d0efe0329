// Takes the pictures in docs/ from a running `tidewater demo`: npm run screenshot -- http://127.0.0.1:7400

import { launch, VIEWPORT } from "./browser";

const browser = await launch();
const page = await browser.newPage({ viewport: VIEWPORT, deviceScaleFactor: 1.5 });
await page.goto(process.argv[2] ?? "http://127.0.0.1:7400");
await page.getByRole("region", { name: "Alerts" }).getByRole("row").nth(7).waitFor({ timeout: 300_000 });
await page.screenshot({ path: "../docs/console.png" });
await page.getByRole("link", { name: "Cluster" }).click();
await page.getByRole("cell", { name: "worker-0", exact: true }).waitFor();
await page.screenshot({ path: "../docs/console-cluster.png" });
await browser.close();
