// `tidewater up`, in a folder and on ports of its own, behind tokens.

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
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

/** Runs are taken in turn, since clusters that start together would find the same one free. */
let run = Math.floor(100 * Math.random());

/** The start of a free run, below the ports of the Rust tests. */
async function freePort(): Promise<number> {
  const first = 8100 + PORTS_NEEDED * (run++ % 100);
  const free = await Promise.all(Array.from({ length: PORTS_NEEDED }, (_, offset) => isFree(first + offset)));
  return free.every(Boolean) ? first : freePort();
}

function supervise(command: string[]): ChildProcess {
  const supervisor = spawn(BINARY, command, { stdio: ["ignore", "ignore", "inherit"] });
  process.once("exit", () => supervisor.kill());
  return supervisor;
}

export class Cluster {
  private updatesSent = 0;

  private constructor(
    readonly url: string,
    readonly tokens: { reader: string; analyst: string; writer: string; admin: string },
    private folder: string,
    private supervisor: ChildProcess,
  ) {}

  static async start(size = ["--workers", "3"], programs = "fraud"): Promise<Cluster> {
    const folder = mkdtempSync(join(tmpdir(), "tidewater-console-"));
    const [file, settings, port] = [join(folder, "tokens"), join(folder, "settings"), await freePort()];
    const issue = (role: string) =>
      execFileSync(BINARY, ["token", role, "--role", role, "--tokens", file], {
        encoding: "utf8",
        stdio: "pipe",
      }).trim();
    const tokens = {
      reader: issue("reader"),
      analyst: issue("analyst"),
      writer: issue("writer"),
      admin: issue("admin"),
    };
    writeFileSync(settings, `[gateway]\ntokens = ${JSON.stringify(file)}`);
    const options = ["--dir", join(folder, "cluster"), "--port", String(port), ...size, "--config", settings];
    options.push("--take-old-calls");
    if (programs) options.push("--programs", programs);
    const supervisor = supervise(["up", ...options]);
    await until("the gateways", () => existsSync(join(folder, "cluster/cluster.json")));
    return new Cluster(`http://127.0.0.1:${port}`, tokens, folder, supervisor);
  }

  /** Applies updates, each given as `op,src,dst,weight`, and waits until reads show them. */
  async apply(updates: string[]) {
    await this.request(`status?min_cutoff=${await this.write(updates)}`);
  }

  /** Makes updates durable through one of the two gateways, and gives their position. */
  async write(updates: string[], gateway = 0): Promise<number> {
    return JSON.parse(await this.request("updates", this.batchOf(updates), gateway)).position;
  }

  /** Sends updates once, for a cluster that may refuse them. */
  async offer(updates: string[]) {
    await (await this.send("updates", this.batchOf(updates), 0)).text();
  }

  /** The text of the answer, as soon as there is one. */
  async request(path: string, details: RequestInit = {}, gateway = 0): Promise<string> {
    return until(path, async () => {
      // A gateway that is restarting refuses connections.
      const response = await this.send(path, details, gateway).catch(() => null);
      if (response && !response.ok && response.status !== 503) throw new Error(await response.text());
      return response?.ok ? response.text() : null;
    });
  }

  private batchOf(updates: string[]): RequestInit {
    const rows = updates.map((update) => `test,${this.updatesSent++},${update},\n`);
    return { method: "POST", body: `source,seq,op,src,dst,weight,time\n${rows.join("")}` };
  }

  private send(path: string, details: RequestInit, gateway: number): Promise<Response> {
    const url = new URL(`/v1/${path}`, this.url);
    url.port = String(Number(url.port) + gateway);
    const headers = { authorization: `Bearer ${this.tokens.writer}`, "content-type": "text/csv" };
    return fetch(url, { ...details, headers });
  }

  /** The lines of the audit log of the gateway at `url`. */
  auditLog(): Record<string, unknown>[] {
    const lines = readFileSync(join(this.folder, "cluster/data/gateway-0.audit"), "utf8").split("\n");
    return lines.slice(0, -1).map((line) => JSON.parse(line));
  }

  /** Without most of its seats, the log does not answer. */
  async withoutLog(meanwhile: () => Promise<void>) {
    await this.whileFrozen("coordinator-0", () => this.whileFrozen("coordinator-1", meanwhile));
  }

  /** Nothing can be stored under a file. */
  breakStore() {
    const store = join(this.folder, "cluster/data/store");
    renameSync(store, join(this.folder, "store"));
    writeFileSync(store, "");
  }

  async whileFrozen(name: string, meanwhile: () => Promise<void>) {
    this.kill(name, "SIGSTOP");
    await meanwhile().finally(() => this.kill(name, "SIGCONT"));
  }

  /** Applies calls with fields, each given as `src,dst,time,duration,kind,imei,cell`. */
  async call(calls: string[]) {
    const rows = calls.map((call) => {
      const [src, dst, time, duration, kind, imei, cell] = call.split(",");
      return `test,${this.updatesSent++},insert,${src},${dst},1,${time},${duration},${kind},,${imei},${cell}\n`;
    });
    const body = `source,seq,op,src,dst,weight,time,duration,kind,answered,imei,cell\n${rows.join("")}`;
    await this.request("updates", { method: "POST", body });
    await this.apply([]);
  }

  /** Takes a snapshot, where the gateways find it. */
  snapshot(minScore: number) {
    this.order("snapshot", "--to", join(this.folder, "cluster/past"), "--min-score", String(minScore));
  }

  /** Runs one of an operator's commands. */
  order(...command: string[]) {
    execFileSync(BINARY, [...command, "--url", this.url, "--token", this.tokens.admin], { stdio: "pipe" });
  }

  /** Kills a node, and the supervisor will start another; or sends it some other signal. */
  kill(name: string, signal: NodeJS.Signals = "SIGKILL") {
    const report = JSON.parse(readFileSync(join(this.folder, "cluster/cluster.json"), "utf8"));
    process.kill(report.nodes.find((node: { name: string }) => node.name === name).pid, signal);
  }

  /** Stops every node and starts them again, with other programs if any are given. */
  async restart(programs?: string) {
    if (this.supervisor.kill()) await once(this.supervisor, "exit");
    const command = this.supervisor.spawnargs.slice(1);
    if (programs) command[command.indexOf("--programs") + 1] = programs;
    this.supervisor = supervise(command);
    await this.apply([]);
  }

  async stop() {
    if (this.supervisor.kill()) await once(this.supervisor, "exit");
    // Only the end of the run tells whether a test has failed, and then its logs are kept.
    process.once("exit", () => process.exitCode || rmSync(this.folder, { recursive: true }));
  }
}
