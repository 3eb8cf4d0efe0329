// How the cluster is doing, and what has happened to it.

import { get } from "../api";
import { bytes, clock, compact, count, duration, percent } from "../format";
import { type Live, useLive } from "../live";
import { Bar, Card, Figure, Trouble } from "../parts";
import type { Epoch, Sample, Status, Timeline, Worker } from "../shapes";
import { Chart, type Line } from "./chart";
import { Replicas } from "./replicas";

const SAMPLES_SHOWN = 600;

/** The share of edges that placement by hash would be expected to cut. */
const hashCut = (workers: number) => 1 - 1 / workers;

function perSecond(amount: number, sample: Sample, before: Sample): number {
  return (1000 * amount) / (sample.time_ms - before.time_ms);
}

const FRESHNESS: Line[] = [
  { name: "p99", tone: "accent", of: ({ freshness }) => freshness?.p99_ms ?? null },
  { name: "Median", tone: "risk", of: ({ freshness }) => freshness?.p50_ms ?? null },
];
const CUT: Line[] = [
  { name: "Measured", tone: "accent", of: ({ cut, edges }) => (edges > 0 ? cut : null) },
  { name: "Expected with hash placement", tone: "faint", isDashed: true, of: (sample) => hashCut(sample.worker_count) },
];
const UPDATES: Line[] = [
  {
    name: "Updates a second",
    tone: "accent",
    of: (sample, before) => (before ? perSecond(sample.updates, sample, before) : null),
  },
];
const MOVES: Line[] = [
  {
    name: "Vertices a second",
    tone: "accent",
    // Each epoch of each replica has a count of its own.
    of: (sample, before) =>
      before?.epoch === sample.epoch ? perSecond(sample.moves - before.moves, sample, before) : null,
  },
];

async function extend(last?: Timeline): Promise<Timeline> {
  const known = last?.samples ?? [];
  const { samples, epochs } = await get<Timeline>("timeline", { after_ms: known.at(-1)?.time_ms ?? 0 });
  return { samples: [...known, ...samples].slice(-SAMPLES_SHOWN), epochs };
}

export function Cluster({ status }: { status: Live<Status> }) {
  const live = useLive("timeline", extend);
  const timeline = live.value;
  const replicas = status.value?.replicas ?? [];
  const hasSeveral = replicas.length > 1;
  return (
    <main class="cluster">
      <Trouble live={timeline && !live.error ? status : live} />
      {status.value && <Headlines status={status.value} latest={timeline?.samples.at(-1)} />}
      {hasSeveral && <Replicas replicas={replicas} />}
      {timeline && (
        <div class="panels">
          <Chart
            name="Freshness"
            note="from write to readable result, measured at this gateway"
            timeline={timeline}
            lines={FRESHNESS}
            isLogarithmic
            format={duration}
          />
          <Chart
            name="Cut"
            note="edges whose ends are on different workers"
            timeline={timeline}
            lines={CUT}
            format={percent}
          />
          <Chart
            name="Updates"
            note="through this gateway"
            timeline={timeline}
            lines={UPDATES}
            isLogarithmic
            format={compact}
          />
          <Chart
            name="Moves"
            note="vertices that changed worker"
            timeline={timeline}
            lines={MOVES}
            isLogarithmic
            format={compact}
          />
          <Workers sets={hasSeveral ? replicas.map(({ workers }) => workers ?? []) : [status.value?.workers ?? []]} />
          <Epochs epochs={timeline.epochs} hasReplicas={hasSeveral} />
        </div>
      )}
    </main>
  );
}

function Headlines({ status, latest }: { status: Status; latest?: Sample }) {
  const freshness = latest?.freshness;
  return (
    <div class="card figures">
      <Figure
        name="Freshness p99"
        value={freshness ? duration(freshness.p99_ms) : "–"}
        note={freshness ? "in the last second" : "no writes in the last second"}
      />
      <Figure
        name="Edges cut"
        value={percent(status.cut)}
        note={`hash placement: ${percent(hashCut(status.worker_count))}`}
      />
      <Figure name="Imbalance" value={status.imbalance.toFixed(2)} note="heaviest load over the mean" />
      <Figure name="Subscribers" value={compact(status.vertices)} note={`${compact(status.edges)} edges`} />
      <Figure name="Moved" value={compact(status.moves)} note="vertices, in this epoch" />
      <Figure name="Worker count" value={count(status.worker_count)} note={`using ${bytes(status.resident_bytes)}`} />
    </div>
  );
}

/** The workers of each replica in turn. */
function Workers({ sets }: { sets: Worker[][] }) {
  const workers = sets.flatMap((set, replica) => set.map((worker) => ({ ...worker, replica })));
  const heaviest = Math.max(1, ...workers.map(({ load }) => load));
  return (
    <Card name="Workers" aside="load is vertices plus the edges at them">
      <div class="scroll">
        <table>
          <thead>
            <tr>
              <th>Name</th>
              {sets.length > 1 && <th class="number">Replica</th>}
              <th class="wide">Load</th>
              <th class="number">Vertices</th>
              <th class="number">Cut</th>
              <th class="number">Memory</th>
            </tr>
          </thead>
          <tbody>
            {workers.map((worker) => (
              <tr key={`${worker.replica} ${worker.name}`}>
                <td>{worker.name}</td>
                {sets.length > 1 && <td class="number">{worker.replica}</td>}
                <td>
                  <span class="score wide">
                    <Bar share={worker.load / heaviest} />
                    <b>{compact(worker.load)}</b>
                  </span>
                </td>
                <td class="number">{count(worker.vertices)}</td>
                <td class="number">{percent(worker.cut_edges / Math.max(1, worker.edges))}</td>
                <td class="number">{bytes(worker.resident_bytes)}</td>
              </tr>
            ))}
          </tbody>
        </table>
      </div>
    </Card>
  );
}

function Epochs({ epochs, hasReplicas }: { epochs: Epoch[]; hasReplicas: boolean }) {
  return (
    <Card name="Failures and changes" aside="each begins an epoch, marked in red on the charts">
      <div class="scroll">
        <table>
          <thead>
            <tr>
              <th>Seen at</th>
              <th class="number">Epoch</th>
              {hasReplicas && <th class="number">Replica</th>}
              <th class="wide">Why</th>
              <th class="number">Workers</th>
              <th class="number">Ready after</th>
            </tr>
          </thead>
          <tbody>
            {epochs.toReversed().map(({ epoch, replica, reason, worker_count, claimed_ms, ready_ms }) => (
              <tr key={epoch}>
                <td class="faint">{clock(claimed_ms)}</td>
                <td class="number">{epoch}</td>
                {hasReplicas && <td class="number">{replica}</td>}
                <td class="wide">{reason}</td>
                <td class="number">{worker_count}</td>
                <td class="number">
                  {ready_ms !== null ? (
                    duration(ready_ms - claimed_ms)
                  ) : epochs.some((later) => later.replica === replica && later.epoch > epoch) ? (
                    <span class="faint">superseded</span>
                  ) : (
                    <b class="toned raised">recovering…</b>
                  )}
                </td>
              </tr>
            ))}
          </tbody>
        </table>
      </div>
    </Card>
  );
}
