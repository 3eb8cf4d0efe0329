// The figures at the top of the cluster's page: those of the whole cluster, and then those of one replica.

import { bytes, compact, count, duration, percent } from "../format";
import { Figure } from "../parts";
import type { Sample, Status } from "../shapes";

/** The share of edges that placement by hash would be expected to cut. */
export const hashCut = (workers: number) => 1 - 1 / workers;

function migration(cap: number | null): string {
  if (cap === null) return "vertices, in this epoch";
  return cap === 0 ? "migration is paused" : `capped at ${compact(cap)} bytes/s`;
}

export function Headlines({ status, latest }: { status: Status; latest?: Sample }) {
  const { freshness, arrivals_per_s: arrivals } = latest ?? {};
  // The status's own figures are of whichever replica is ahead, so this takes the one that the charts follow.
  const replica = status.replicas.length > 1 ? status.replicas[latest?.replica ?? 0] : undefined;
  const figures = replica ?? status;
  return (
    <div class="headlines">
      <section class="card figures" aria-label="Whole cluster">
        <Figure name="Arriving" value={arrivals == null ? "–" : count(arrivals)} note="updates/s, all gateways" />
        <Figure name="Results behind" value={duration(status.behind_ms)} note="oldest waiting update" />
        <Figure
          name="Freshness p99"
          value={freshness ? duration(freshness.p99_ms) : "–"}
          note={freshness ? "at this gateway" : "none measured just now"}
        />
      </section>
      <section class="card figures" aria-label="Graph and placement">
        {replica && <Figure name="Figures of" value={`Replica ${replica.replica}`} note="as are the charts" />}
        <Figure
          name="Subscribers"
          value={status.loading ? "–" : compact(figures.vertices)}
          note={status.loading ? "loading" : `${compact(figures.edges)} edges`}
        />
        <Figure
          name="Edges cut"
          value={percent(figures.cut)}
          note={`by hash: ${percent(hashCut(figures.worker_count))}`}
        />
        <Figure name="Imbalance" value={figures.imbalance.toFixed(2)} note="heaviest over mean" />
        <Figure name="Moved" value={compact(figures.moves)} note={migration(status.orders.migration_bytes_per_s)} />
        <Figure
          name="Worker count"
          value={count(figures.worker_count)}
          note={`using ${bytes(figures.resident_bytes)}`}
        />
      </section>
    </div>
  );
}
