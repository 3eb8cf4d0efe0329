// `tidewater up`, in a folder and on ports of its own, behind tokens.

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as pause } from "node:timers/promises";

const BINARY = join(process.env.CARGO_TARGET_DIR ?? "../target", "debug/tidewater");
const PORTS_NEEDED = 8;
export const PATIENCE_MS = 120_000;

/** Waits for `check` to give something other than false or nothing. */
export async function until<T>(what: string, check: () => Promise<T> | T): Promise<NonNullable<T>> {
  for (const deadline = Date.now() + PATIENCE_MS; Date.now() < deadline; await pause(50)) {
    const outcome = await check();
    if (outcome) return outcome;
  }
  throw new Error(`gave up waiting for ${what}`);
}

function isFree(port: number): Promise<boolean> {
  return new Promise((resolve) => {
    const probe = createServer().on("error", () => resolve(false));
    probe.listen(port, "127.0.0.1", () => probe.close(() => resolve(true)));
  });
}

/** The start of a free run, below the ports of the Rust tests. */
async function freePort(): Promise<number> {
  const first = 8100 + PORTS_NEEDED * Math.floor(100 * Math.random());
  const free = await Promise.all(Array.from({ length: PORTS_NEEDED }, (_, offset) => isFree(first + offset)));
  return free.every(Boolean) ? first : freePort();
}

export class Cluster {
  private updatesSent = 0;

  private constructor(
    readonly url: string,
    readonly tokens: { reader: string; analyst: string; writer: string },
    private folder: string,
    private supervisor: ChildProcess,
  ) {}

  static async start(): Promise<Cluster> {
    const folder = mkdtempSync(join(tmpdir(), "tidewater-console-"));
    const [file, settings, port] = [join(folder, "tokens"), join(folder, "settings"), await freePort()];
    const issue = (role: string) =>
      execFileSync(BINARY, ["token", role, "--role", role, "--tokens", file], {
        encoding: "utf8",
        stdio: "pipe",
      }).trim();
    const tokens = { reader: issue("reader"), analyst: issue("analyst"), writer: issue("writer") };
    writeFileSync(settings, `[gateway]\ntokens = ${JSON.stringify(file)}`);
    const options = ["--dir", join(folder, "cluster"), "--port", String(port), "--workers", "3", "--config", settings];
    const supervisor = spawn(BINARY, ["up", ...options], { stdio: ["ignore", "ignore", "inherit"] });
    process.once("exit", () => supervisor.kill());
    await until("the gateways", () => existsSync(join(folder, "cluster/cluster.json")));
    return new Cluster(`http://127.0.0.1:${port}`, tokens, folder, supervisor);
  }

  /** Applies updates, each given as `op,src,dst,weight`, and waits until reads show them. */
  async apply(updates: string[]) {
    const rows = updates.map((update) => `test,${this.updatesSent++},${update},\n`);
    const body = `source,seq,op,src,dst,weight,time\n${rows.join("")}`;
    const { position } = JSON.parse(await this.request("updates", { method: "POST", body }));
    await this.request(`status?min_cutoff=${position}`);
  }

  /** The text of the answer, as soon as there is one. */
  async request(path: string, details: RequestInit = {}): Promise<string> {
    const headers = { authorization: `Bearer ${this.tokens.writer}`, "content-type": "text/csv" };
    return until(path, async () => {
      const response = await fetch(`${this.url}/v1/${path}`, { ...details, headers });
      if (!response.ok && response.status !== 503) throw new Error(await response.text());
      return response.ok ? response.text() : null;
    });
  }

  /** Kills a node. The supervisor will start another. */
  kill(name: string) {
    const report = JSON.parse(readFileSync(join(this.folder, "cluster/cluster.json"), "utf8"));
    process.kill(report.nodes.find((node: { name: string }) => node.name === name).pid, "SIGKILL");
  }

  async stop() {
    if (this.supervisor.kill()) await once(this.supervisor, "exit");
    rmSync(this.folder, { recursive: true });
  }
}
