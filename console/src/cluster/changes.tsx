// What has happened to the cluster: what its coordinators did, and the outages that this gateway saw.

import { duration, moment } from "../format";
import { Card } from "../parts";
import type { Epoch, Outage, Timeline } from "../shapes";

export function Changes({ timeline, hasReplicas }: { timeline: Timeline; hasReplicas: boolean }) {
  // An undated time may be much too late, so the order is that of the epochs.
  const changes = [...timeline.epochs, ...timeline.amendments].sort((one, other) => one.epoch - other.epoch).reverse();
  const outages = [...timeline.outages].reverse();
  const rows = changes.flatMap((change, at) => {
    const later = outages.splice(0, outages.filter(({ began_ms }) => began_ms > change.claimed_ms).length);
    const isSuperseded = changes.slice(0, at).some(({ replica }) => replica === change.replica);
    return [
      ...later.map((outage) => <OutageRow {...{ outage, hasReplicas }} />),
      <ChangeRow {...{ change, isSuperseded, hasReplicas }} />,
    ];
  });
  return (
    <Card name="Failures and changes" aside="those with an epoch are marked in red on the charts">
      <div class="scroll">
        <table>
          <thead>
            <tr>
              <th>When</th>
              <th class="number">Epoch</th>
              {hasReplicas && <th class="number">Replica</th>}
              <th class="wide">Why</th>
              <th class="number">Workers</th>
              <th class="number">Ready after</th>
            </tr>
          </thead>
          <tbody>
            {rows}
            {outages.map((outage) => (
              <OutageRow {...{ outage, hasReplicas }} />
            ))}
          </tbody>
        </table>
      </div>
      <p class="remark">
        An epoch's times count from when its recovery began, which may be long after the failure. Rows without one are
        what this gateway has seen since it started.
      </p>
    </Card>
  );
}

const UNDER_WAY = <b class="toned raised">under way…</b>;

function ChangeRow(props: { change: Epoch; isSuperseded: boolean; hasReplicas: boolean }) {
  const { epoch, replica, reason, worker_count, claimed_ms, ready_ms, dated } = props.change;
  const took = (ready: number) => (dated ? duration(Math.max(0, ready - claimed_ms)) : "–");
  return (
    <tr>
      <td class="faint">{dated ? moment(claimed_ms) : `by ${moment(claimed_ms)}`}</td>
      <td class="number">{epoch}</td>
      {props.hasReplicas && <td class="number">{replica}</td>}
      <td class="wide">{reason}</td>
      <td class="number">{worker_count}</td>
      <td class="number">
        {ready_ms !== null ? took(ready_ms) : props.isSuperseded ? <span class="faint">superseded</span> : UNDER_WAY}
      </td>
    </tr>
  );
}

function OutageRow({ outage: { detail, began_ms, ended_ms }, hasReplicas }: { outage: Outage; hasReplicas: boolean }) {
  return (
    <tr class="outage">
      <td class="faint">{moment(began_ms)}</td>
      <td colSpan={hasReplicas ? 2 : 1} />
      <td class="wide">{detail}</td>
      <td />
      <td class="number">{ended_ms === null ? UNDER_WAY : `for ${duration(Math.max(0, ended_ms - began_ms))}`}</td>
    </tr>
  );
}
