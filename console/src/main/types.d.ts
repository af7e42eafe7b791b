// The answers of the HTTP API, as far as the console reads them. Absent keys are nulls.

export interface Status {
  host: string;
  problem?: string;
  version: number;
  settled: boolean;
  clusters: Cluster[];
  lagging: string[];
  unfinished: Handover[];
  stranded: Handover[];
  unprotected: string[];
  safeToSwitchOff: string[];
}

export interface Cluster {
  name: string;
  state: "joined" | "retired" | "abandoned" | "unjoined";
  dark: boolean;
  version: number;
  hostCount: number;
  hostsUpToDate: number;
  roundTripMs?: number;
  notes: string[];
  leader?: string;
  hosts: Host[];
  layout?: Layout;
  handover: { keeps: string; shardsDone: number; shards: number }[];
}

export interface Host {
  name: string;
  address: string;
  up: boolean;
  voter: boolean;
  tags: Record<string, string>;
}

export interface Layout {
  classes: ClassShards[];
  replicasToCopy: number;
  replicasWaiting: number;
  shardsAtOneCopy: number;
  unavailableShards: number;
  lostShards: number;
  unavailable: { className: string; shard: number; reason: string }[];
  sick: { name: string; reason: string }[];
  brokenPaths?: { text: string }[];
  pace: { paused: boolean };
  drains: { target: string; hosts: string[]; replicasLeft: number; stall?: string }[];
}

export interface ClassShards {
  name: string;
  shards: number;
  conforming: number;
  underReplicated: number;
  relaxed: number;
  unmet: number;
  reasons: string[];
}

export interface Handover {
  what: string;
  from: string[];
  to: string[];
  waitsFor: string[];
}

export interface Version {
  version: number;
  timestamp: string;
  summary: string;
  comment: string;
  author: string;
}

export interface Load {
  hosts: number;
  calls: number;
  failed: number;
  activations: number;
  writes: number;
  waits: Partial<Record<string, { rate: number; p50Ms: number; p99Ms: number }>>;
}

export interface LoadReport {
  total?: Load;
  clusters: Record<string, Load>;
}

export interface ObjectInfo {
  id: string;
  home: string;
  owner?: string;
  epoch: string;
  version: number;
  placement: { host: string; replica: string; why: string }[];
  changed?: { at: string; kind: string; by: string };
}

export interface Versions {
  versions: { time: string; kind: string; version: number; writer: string; cluster: string }[];
  gaps: string[];
}

// The console's own.

/** A load report, and when it came. */
export interface Sample {
  at: number;
  total?: Load;
  clusters: Map<string, Load>;
}

/** A value at a time; a missing value breaks the line. */
export type Point = [at: number, value: number | undefined];

export type Child = Node | string | false | undefined;
