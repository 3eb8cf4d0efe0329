// Each replica, in a cluster that has several.

import { bytes, count, percent } from "../format";
import { Card } from "../parts";
import type { Replica } from "../shapes";

function standing({ disputed, shadow, in_step }: Replica): [words: string, tone: string] {
  if (disputed) return ["Results differ", "high"];
  if (shadow) return [in_step ? "Shadow, in step" : "Shadow, catching up", "raised"];
  return in_step ? ["In step", "good"] : ["Out of step", "high"];
}

export function Replicas({ replicas, isKnown }: { replicas: Replica[]; isKnown: boolean }) {
  return (
    <Card name="Replicas" aside="reads come from whichever is ahead, and never from a shadow">
      <table>
        <thead>
          <tr>
            <th>Replica</th>
            <th>Standing</th>
            <th class="wide">Health</th>
            <th class="number">Epoch</th>
            <th class="number">Workers</th>
            <th class="number">Cutoff</th>
            <th class="number">Agreed at</th>
            <th class="number">Cut</th>
            <th class="number">Memory</th>
          </tr>
        </thead>
        <tbody>
          {replicas.map((replica) => {
            const [words, tone] = isKnown ? standing(replica) : ["Not known", "low"];
            return (
              <tr key={replica.replica}>
                <td>{replica.replica}</td>
                <td>
                  <b class={`toned ${tone}`}>{words}</b>
                </td>
                <td class="wide">{isKnown && (replica.out_of_step ?? replica.health.detail)}</td>
                <td class="number">{replica.epoch}</td>
                <td class="number">{count(replica.worker_count)}</td>
                <td class="number">{count(replica.cutoff)}</td>
                <td class="number">{replica.agreed_cutoff === null ? "–" : count(replica.agreed_cutoff)}</td>
                <td class="number">{percent(replica.cut)}</td>
                <td class="number">{bytes(replica.resident_bytes)}</td>
              </tr>
            );
          })}
        </tbody>
      </table>
    </Card>
  );
}
