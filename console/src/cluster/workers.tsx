// Every worker that the cluster knows, at work or not.

import { bytes, compact, count, percent } from "../format";
import { Bar, Card } from "../parts";
import type { RosterEntry, Status, Worker } from "../shapes";
import { describeWorkerState, isWorkerWell } from "../warnings";

export function Workers({ status, isKnown }: { status: Status; isKnown: boolean }) {
  const hasReplicas = status.replicas.length > 1;
  const figuresOf = ({ name, replica }: RosterEntry) => {
    const workers = replica === null ? [] : hasReplicas ? status.replicas[replica]?.workers : status.workers;
    return workers?.find((worker) => worker.name === name);
  };
  const rows = (status.roster ?? []).map((entry) => ({ ...entry, figures: figuresOf(entry) }));
  rows.sort((one, other) => Number(isWorkerWell(one.state)) - Number(isWorkerWell(other.state)));
  const heaviest = Math.max(1, ...rows.map(({ figures }) => figures?.load ?? 0));
  return (
    <Card name="Workers" aside="load is vertices plus the edges at them">
      <div class="scroll">
        <table>
          <thead>
            <tr>
              <th>Name</th>
              <th>State</th>
              {hasReplicas && <th class="number">Replica</th>}
              <th class="wide">Load</th>
              <th class="number">Vertices</th>
              <th class="number">Cut</th>
              <th class="number">Memory</th>
            </tr>
          </thead>
          <tbody>
            {rows.map(({ name, state, replica, figures }) => (
              <tr key={`${replica} ${name}`}>
                <td>{name}</td>
                <td>
                  {!isKnown ? (
                    "not known"
                  ) : isWorkerWell(state) ? (
                    describeWorkerState(state)
                  ) : (
                    <b class="toned high">{describeWorkerState(state)}</b>
                  )}
                </td>
                {hasReplicas && <td class="number">{replica ?? "–"}</td>}
                {figures ? <Figures worker={figures} heaviest={heaviest} /> : <td colSpan={4} />}
              </tr>
            ))}
          </tbody>
        </table>
      </div>
    </Card>
  );
}

function Figures({ worker, heaviest }: { worker: Worker; heaviest: number }) {
  return (
    <>
      <td>
        <span class="score wide">
          <Bar share={worker.load / heaviest} />
          <b>{compact(worker.load)}</b>
        </span>
      </td>
      <td class="number">{count(worker.vertices)}</td>
      <td class="number">{percent(worker.cut_edges / Math.max(1, worker.edges))}</td>
      <td class="number">{bytes(worker.resident_bytes)}</td>
    </>
  );
}
