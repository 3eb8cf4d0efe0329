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
  cleared?: boolean;
  /** False for a hub under a model that scores none. Its `score` then means nothing. */
  scored?: boolean;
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
  /** An edge's latest call was at its `time`, or less than this much later. */
  time_resolution_s: number;
  time_note: string;
  exported_at: number;
  exported_by: string | null;
  members: (Profile & { explanation: { reasons: Reason[] } | null; mark?: MarkDetails })[];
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

export interface ReviewItem extends Profile {
  part: "top" | "doubtful" | "alert";
  contacts: number;
  callers: number;
  mass_caller: boolean;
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

export interface MarkDetails {
  state: "flagged" | "cleared";
  set_by: string | null;
  set_at: number | null;
  reason: string | null;
}

/** Numbers are in decimal, since any of them may be an id. */
export type Cell = string | boolean | null;

export interface Rule {
  name: string;
  when: string;
  until: string | null;
  /** Why it cannot be followed now. */
  fault?: string;
}

export interface Rows extends Stamp {
  columns: string[];
  rows: Cell[][];
  /** False if a cap may have left something out. */
  complete?: boolean;
  /** Given if it shows rounded times. */
  time_resolution_s?: number;
}

export interface HistoryEntry {
  time: number;
  superstep: number;
  model: string | null;
  min_score: number;
  /** Null if the number was below `min_score`, or not in the graph. */
  row: Profile | null;
}

export interface CaseSummary {
  case: string;
  superstep: number;
  size: number;
  note: string | null;
  opened_at: number;
  opened_by: string | null;
}

export interface SavedCase {
  opened: CaseSummary;
  members: Id[];
}

export interface FollowedCase {
  opened: CaseSummary;
  state: "continues" | "dissolved";
  label: Id | null;
  kept: Id[];
  joined: Id[];
  left: Id[];
  truncated?: boolean;
}

export type Interest = { threshold: number } | { where: string };

export interface Alert extends Profile {
  previous_score: number;
  /** Only a rule's alert has this. It has the columns of the rule's program, and so may have no score. */
  matches?: boolean;
  /** False if one of its counts has reached a cap. */
  complete?: boolean;
}

export type AlertEvent =
  | { type: "alerts"; superstep: number; time: number; alerts: Alert[]; unscored?: Alert[] }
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

/** What the status says of whichever replica is ahead, and of each replica. */
interface ReplicaFigures {
  vertices: number;
  edges: number;
  cut: number;
  imbalance: number;
  moves: number;
  worker_count: number;
  resident_bytes: number;
  workers?: Worker[];
}

export interface RosterEntry {
  name: string;
  replica: number | null;
  state: string;
}

export interface Replica extends ReplicaFigures {
  replica: number;
  in_step: boolean;
  out_of_step: string | null;
  shadow: boolean;
  disputed: boolean;
  agreed_cutoff: number | null;
  health: Health;
  epoch: number;
  cutoff: number;
}

export interface Program {
  name: string;
  columns: string[];
  switched_off: { cause: string; reason: string } | null;
}

export interface Status extends ReplicaFigures {
  programs: Program[];
  region: string | null;
  window_s: number | null;
  stream_time: number;
  replicas: Replica[];
  replicas_warning: string | null;
  /** The copies of the log, of which each coordinator keeps one. */
  log?: { warning: string | null } | null;
  health: Health;
  behind_ms: number;
  loading: boolean;
  memory_full: boolean;
  checkpoints_failing: boolean;
  left_out: Record<string, string>;
  sick_at_work: Record<string, string>;
  orders: { migration_bytes_per_s: number | null };
  roster?: RosterEntry[];
}

export interface Sample {
  time_ms: number;
  superstep: number;
  epoch: number;
  worker_count: number;
  edges: number;
  cut: number;
  moves: number;
  replica: number;
  acknowledged: number;
  arrivals_per_s: number | null;
  behind_ms: number;
  freshness: { p50_ms: number; p99_ms: number } | null;
}

export interface Epoch {
  epoch: number;
  replica: number;
  reason: string;
  worker_count: number;
  claimed_ms: number;
  ready_ms: number | null;
  /** If not, a time says only when the gateway learned of the event. */
  dated: boolean;
}

/** A time in which this gateway did not find results up to date. */
export interface Outage {
  detail: string;
  began_ms: number;
  ended_ms: number | null;
}

export interface Timeline {
  samples: Sample[];
  epochs: Epoch[];
  /** Repairs and changes of workers that took no new epoch. */
  amendments: Epoch[];
  outages: Outage[];
}
