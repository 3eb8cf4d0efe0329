// How the cluster is doing, and what has happened to it.

import { useEffect, useRef } from "preact/hooks";
import { get } from "../api";
import { compact, duration, percent } from "../format";
import { type Live, useLive } from "../live";
import { Trouble } from "../parts";
import type { Sample, Status, Timeline } from "../shapes";
import { useTitle } from "../title";
import { Changes } from "./changes";
import { Chart, type Line } from "./chart";
import { hashCut, Headlines } from "./headlines";
import { Replicas } from "./replicas";
import { Workers } from "./workers";

const SAMPLES_SHOWN = 600;

function perSecond(amount: number, sample: Sample, before: Sample): number {
  return (1000 * amount) / (sample.time_ms - before.time_ms);
}

const FRESHNESS: Line[] = [
  { name: "p99", tone: "accent", of: ({ freshness }) => freshness?.p99_ms ?? null },
  { name: "Median", tone: "risk", of: ({ freshness }) => freshness?.p50_ms ?? null },
  { name: "Results behind", tone: "high", isDashed: true, of: ({ behind_ms }) => behind_ms },
];
const CUT: Line[] = [
  { name: "Measured", tone: "accent", of: ({ cut, edges }) => (edges > 0 ? cut : null) },
  { name: "Expected with hash placement", tone: "faint", isDashed: true, of: (sample) => hashCut(sample.worker_count) },
];
const UPDATES: Line[] = [
  { name: "All gateways", tone: "accent", of: ({ arrivals_per_s }) => arrivals_per_s },
  {
    name: "This gateway alone",
    tone: "faint",
    isDashed: true,
    of: (sample, before) => (before ? perSecond(sample.acknowledged, sample, before) : null),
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
  const { samples, ...history } = await get<Timeline>("timeline", {
    after_ms: known.at(-1)?.time_ms ?? 0,
    arrivals: "true",
  });
  return { samples: [...known, ...samples].slice(-SAMPLES_SHOWN), ...history };
}

export function Cluster({ status }: { status: Live<Status> }) {
  const live = useLive("timeline", extend, { isCheap: true });
  const page = useRef<HTMLElement>(null);
  // Page Down scrolls what has the focus.
  useEffect(() => page.current!.focus(), []);
  useTitle("Cluster");
  const timeline = live.value;
  const replicas = status.value?.replicas ?? [];
  const hasSeveral = replicas.length > 1;
  return (
    <main class="cluster" ref={page} tabIndex={-1}>
      {!status.error && <Trouble live={timeline && !live.error ? status : live} />}
      {status.value && <Headlines status={status.value} latest={timeline?.samples.at(-1)} />}
      {hasSeveral && <Replicas replicas={replicas} isKnown={!status.error} />}
      {timeline && (
        <div class="panels">
          {status.value && <Workers status={status.value} isKnown={!status.error} />}
          <Changes timeline={timeline} hasReplicas={hasSeveral} />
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
            note="arriving each second; all gateways' are counted while this page is open"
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
        </div>
      )}
    </main>
  );
}
