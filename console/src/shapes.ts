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
  risk: number;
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
  evidence: number;
  cohesion: number;
  size: number;
  flagged: number;
}

export interface Edge {
  src: Id;
  dst: Id;
  weight: number;
}

export interface Community {
  label: Id;
  ring: RingParts | null;
  members: Profile[];
  truncated: boolean;
  edges: Edge[];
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

export interface Explanation extends Profile {
  exposure: number;
  ring_share: number;
  ring: RingParts | null;
  inside: number;
  total: number;
  degree: number;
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

export interface Status {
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
  reason: string;
  worker_count: number;
  claimed_ms: number;
  ready_ms: number | null;
}

export interface Timeline {
  samples: Sample[];
  epochs: Epoch[];
}
