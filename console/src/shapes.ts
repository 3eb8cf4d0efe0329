// The parts of the gateway's answers that the console uses. /openapi.json describes them in full.

/** A u64 in decimal. As a JavaScript number it would be rounded from 2^53 on, and name someone else. */
export type Id = string;

export interface Stamp {
  superstep: number;
  cutoff: number;
}

export interface Profile {
  id: Id;
  community: Id;
  /** Only `fraud` has it. */
  risk?: number;
  /** Only `suspicion` says. */
  cleared?: boolean;
  score: number;
  flagged: boolean;
}

export interface Ring {
  label: Id;
  score: number;
  size: number;
  flagged: number;
}

export interface RingParts {
  score: number;
  /** Only `fraud` has these two. */
  evidence?: number;
  cohesion?: number;
  size: number;
  flagged: number;
}

export interface Edge {
  src: Id;
  dst: Id;
  weight: number;
  time: number;
}

export interface Community {
  label: Id;
  ring: RingParts | null;
  members: Profile[];
  truncated: boolean;
  edges: Edge[];
}

export interface Evidence extends Community {
  cluster: string;
  program: string;
  model: string | null;
  window_s: number | null;
  exported_at: number;
  exported_by: string | null;
  members: (Profile & { explanation: { reasons: Reason[] } | null })[];
}

export interface Contact extends Profile {
  calls_made: number;
  calls_received: number;
}

export interface Contacts {
  degree: number;
  contacts: Contact[];
  next: Id | null;
}

export interface Reason {
  text: string;
  points: number;
  contacts: Id[];
}

/** What every score's explanation has. */
export interface Explanation extends Profile {
  degree: number;
  reasons: Reason[];
}

export interface FraudExplanation extends Explanation {
  risk: number;
  exposure: number;
  ring_share: number;
  ring: RingParts | null;
  inside: number;
  total: number;
  live_ties: number;
  contributors: (Contact & { points: number })[];
}

export interface Alert extends Profile {
  previous_score: number;
}

export type AlertEvent =
  | { type: "alerts"; superstep: number; alerts: Alert[] }
  | { type: "gap"; superstep: number; after: number }
  | { type: "progress"; superstep: number }
  | ({ type: "delayed"; superstep: number } & Health);

export interface Worker {
  name: string;
  vertices: number;
  edges: number;
  cut_edges: number;
  load: number;
  resident_bytes: number;
}

export interface Health {
  state: string;
  detail: string;
}

export interface Replica {
  replica: number;
  in_step: boolean;
  shadow: boolean;
  disputed: boolean;
  agreed_cutoff: number | null;
  health: Health;
  epoch: number;
  worker_count: number;
  cutoff: number;
  cut: number;
  resident_bytes: number;
  workers?: Worker[];
}

export interface Program {
  name: string;
  switched_off: { cause: string; reason: string } | null;
}

export interface Status {
  programs: Program[];
  region: string | null;
  replicas: Replica[];
  replicas_warning: string | null;
  health: Health;
  vertices: number;
  edges: number;
  cut: number;
  imbalance: number;
  moves: number;
  worker_count: number;
  resident_bytes: number;
  workers?: Worker[];
}

export interface Sample {
  time_ms: number;
  superstep: number;
  epoch: number;
  worker_count: number;
  edges: number;
  cut: number;
  moves: number;
  updates: number;
  freshness: { p50_ms: number; p99_ms: number } | null;
}

export interface Epoch {
  epoch: number;
  replica: number;
  reason: string;
  worker_count: number;
  claimed_ms: number;
  ready_ms: number | null;
}

export interface Timeline {
  samples: Sample[];
  epochs: Epoch[];
}
