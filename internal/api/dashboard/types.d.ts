// The parts of the REST API's documents that the dashboard reads, and its own types.

interface DepotSummary {
  id: string;
  labels?: Record<string, string>;
  condition: "no_owner" | "unconfirmed" | "over_cap" | "unresponsive" | "draining" | "paused" | "ok";
  owner?: string;
  rating_amps: number;
  cap_amps: number;
  exposure_amps: number;
  charger_count: number;
  connected_count: number;
  unresponsive_count: number;
  plugged_count: number;
  paused_count: number;
  no_fallback_count: number;
}

interface DepotStatus extends DepotSummary {
  circuits: CircuitStatus[];
  chargers: ChargerStatus[];
  active_rules: Rule[];
  samples: ExposureSample[];
}

interface ExposureSample {
  age_ms: number;
  cap_amps: number;
  exposure_amps: number;
}

interface CircuitStatus {
  id: string;
  parent?: string;
  rating_amps: number;
  cap_amps: number;
  cap_rule?: string;
  exposure_amps: number;
}

interface ChargerStatus {
  id: string;
  circuit: string;
  target_amps: number;
  limit_amps: number;
  fallback_amps: number;
  demand_max_amps: number;
  connected: boolean;
  responsive: boolean;
  draining: boolean;
  pending_increase?: object;
  explanation: string;
}

interface Scope {
  fleet?: boolean;
  labels?: Record<string, string>;
  depot?: string;
  circuit?: string;
  charger?: string;
}

interface Rule {
  id: string;
  version: number;
  tier: string;
  scope: Scope;
  max_amps?: number;
  max_percent?: number;
  charger_max_amps?: number;
  priority?: number;
  floor_amps?: number;
  end_time?: string;
  daily?: { start: string; end: string };
}

interface WriteResult {
  status?: string;
  pending_depots?: { blockers?: { charger: string; excess_amps: number }[] }[];
  target_changes?: { charger: string; old_target_amps: number; new_target_amps: number }[];
}

interface ClusterStatus {
  has_quorum: boolean;
  depot_count: number;
  unowned_depot_count: number;
  stores: { name: string; address: string; voter: boolean; leader: boolean; reachable: boolean; unavailable_reason?: string }[];
  controllers: { name: string; address: string; reachable: boolean; draining: boolean; depot_count: number }[];
}

interface Identity {
  id: string;
  role: string;
}

type Severity = "ok" | "warning" | "critical" | "muted";

type Content = Node | string | number;

interface Column<Row> {
  title: string;
  className?: "number" | "text";
  render(row: Row): Content;
}

/** A view's update: it fetches fresh data and renders it, unless signal is aborted. */
type Refresh = (signal: AbortSignal, cluster: ClusterStatus) => Promise<void>;
