// What every page must say of the cluster. The badge is green only while there is nothing.

import { duration } from "./format";
import type { Live } from "./live";
import type { Status } from "./shapes";

export interface Warning {
  text: string;
  isGrave?: boolean;
}

const WORKER_STATES: Record<string, string> = {
  at_work: "at work",
  standby: "spare",
  foreign_store: "on another store",
  foreign_disk: "on a disk of another history",
  other_build: "on another build",
  duplicate_name: "a second worker of that name",
  slow_processor: "short of processor time",
  slow_network: "on a slow network",
  no_store: "cut off from the store",
  no_logs: "cut off from the logs",
};

/** It completes "The worker is". */
export const describeWorkerState = (state: string) => WORKER_STATES[state] ?? state;

export const isWorkerWell = (state: string) => ["at_work", "standby", "retiring", "retired"].includes(state);

export function warningsOf({ value, error }: Live<Status>): Warning[] {
  const unanswered = error ? [{ text: `Results may be out of date: ${error.message}.` }] : [];
  if (!value) return unanswered;
  return [...(error ? unanswered : aboutResults(value)), ...aboutFaults(value)];
}

function aboutResults({ health, loading, behind_ms }: Status): Warning[] {
  if (loading && health.state === "stale") {
    return [{ text: `There are no results yet: the first updates have been loading for ${duration(behind_ms)}.` }];
  }
  return health.state === "running" ? [] : [{ text: `Results may be out of date: ${health.detail}.` }];
}

function aboutFaults(status: Status): Warning[] {
  const warnings: Warning[] = [];
  if (status.memory_full) {
    const text = "Inserts are being refused, because memory is full. Add workers, or raise their memory limit.";
    warnings.push({ text, isGrave: true });
  }
  if (status.checkpoints_failing) {
    warnings.push({ text: "The store is refusing checkpoints, so a recovery would take ever longer." });
  }
  if (status.replicas_warning) {
    warnings.push({ text: `${status.replicas_warning}.`, isGrave: status.replicas.some(({ disputed }) => disputed) });
  }
  if (status.log?.warning) warnings.push({ text: `Not every coordinator is well. ${status.log.warning}.` });
  const unwell = Object.entries({ ...status.left_out, ...status.sick_at_work }).filter(([, it]) => !isWorkerWell(it));
  if (unwell.length > 0) {
    const named = unwell.slice(0, 3).map(([name, state]) => `${name} is ${describeWorkerState(state)}`);
    const others = unwell.length > named.length ? `, and ${unwell.length - named.length} more are not well` : "";
    warnings.push({ text: `Not every worker is well: ${named.join(", ")}${others}.` });
  }
  for (const { name, switched_off } of status.programs) {
    if (switched_off) {
      warnings.push({ text: `The program ${name} is switched off, since it ${switched_off.reason}.`, isGrave: true });
    }
  }
  return warnings;
}
