// The parts of the REST API's documents that the dashboard reads, and its own types.

/** What is known of a depot even if no controller answers for it. */
interface DepotHeader {
  id: string;
  labels?: Record<string, string>;
  condition: "no_owner" | "offline" | "stopped" | "unconfirmed" | "over_cap" | "restored" | "unresponsive" | "faulty" | "short" | "draining" | "paused" | "ok";
  owner?: string;
  outage?: { since: string; max_amps: number };
}

interface DepotFigures {
  rating_amps: number;
  cap_amps: number;
  exposure_amps: number;
  charger_count: number;
  connected_count: number;
  unresponsive_count: number;
  plugged_count: number;
  charging_count: number;
  paused_count: number;
  no_fallback_count: number;
  uncontrolled_count: number;
  faulty_count: number;
  stale_high_reading_count: number;
}

interface DepotSummary extends DepotHeader, DepotFigures {
  short_vehicle_count?: number;
}

/** A depot's configuration. */
interface Depot {
  id: string;
  time_zone?: string;
  circuits: { id: string }[];
  chargers?: { id: string }[];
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
  rating_watts?: number;
  cap_watts?: number;
  cap_rule?: string;
  cap_scope?: "each_depot" | "total";
  base_load?: { amps: number[]; max_amps: number; source: "reading" | "stale" | "maximum"; age_ms: number; above_max?: boolean; observed_max_amps?: number; overload_bound_amps?: number; net_watts?: number };
  exposure_amps: number;
}

interface CircuitRow extends CircuitStatus {
  /** The ids from the root to the circuit. */
  path: string[];
}

interface ChargerStatus {
  id: string;
  circuit: string;
  target_amps: number;
  limit_amps: number;
  limit_is_upper_bound?: boolean;
  fallback_amps: number;
  exposure_amps: number;
  reboot_amps?: number;
  rule_version: number;
  demand_min_amps: number;
  demand_max_amps: number;
  connected: boolean;
  responsive: boolean;
  draining: boolean;
  pending_increase?: object;
  uncontrolled_reason?: string;
  fault?: string;
  warning?: string;
  explanation: string;
  connectors?: ConnectorStatus[];
  /** Only a DC station has it. */
  dc?: { target_watts: number; limit_watts: number };
}

interface ConnectorStatus {
  id: number;
  state: string;
  fault_code?: string;
  fault_text?: string;
  has_vehicle: boolean;
  vehicle?: string;
  has_unknown_tag?: boolean;
  state_of_charge_percent?: number;
  power_watts?: number;
  session_energy_wh?: number;
}

interface ReadinessSummary {
  depot: string;
  time_zone: string;
  plan: "none" | "pending" | "order" | "full";
  objective?: "cost" | "peak";
  problem?: string;
  is_infeasible?: boolean;
  vehicle_count: number;
  short_count: number;
  shortfall_wh: number;
}

interface DepotReadiness extends ReadinessSummary {
  vehicles: VehicleReadiness[];
  load: LoadForecast[];
}

interface FleetReadiness {
  depots: ReadinessSummary[];
  vehicles: VehicleReadiness[];
  unreported_depots?: string[];
}

interface VehicleReadiness {
  depot: string;
  departure?: string;
  vehicle?: string;
  charger?: string;
  connector?: number;
  state: "short" | "unknown" | "on_track" | "ready";
  arrival_time?: string;
  departure_time?: string;
  start_time?: string;
  finish_time?: string;
  needed_wh?: number;
  delivered_wh: number;
  expected_wh: number;
  shortfall_wh?: number;
  shortfall_reason?: string;
  limiting_circuit?: string;
  wait_reason?: string;
  problem?: string;
}

interface LoadForecast {
  start_time: string;
  end_time: string;
  charger_watts: number;
  capacity_watts: number;
}

interface Scope {
  fleet?: boolean;
  labels?: Record<string, string>;
  depot?: string;
  circuit?: string;
  charger?: string;
}

type ScopeKind = keyof Scope;

interface RuleEffects {
  max_amps?: number;
  max_percent?: number;
  max_watts?: number;
  total_max_amps?: number;
  total_max_watts?: number;
  charger_max_amps?: number;
  priority?: number;
  floor_amps?: number;
}

interface RuleBody extends RuleEffects {
  tier: string;
  scope: Scope;
  start_time?: string;
  end_time?: string;
  daily?: { start: string; end: string; weekdays?: string[] };
  reason?: string;
}

interface Rule extends RuleBody {
  id: string;
  /** Undefined until the rule is saved. */
  version?: number;
}

interface RuleStatus {
  id: string;
  version: number;
  status: "saved" | "blocked" | "enforced" | "scheduled" | "inactive" | "superseded";
  pending_depots?: PendingDepot[];
  /** Set by the page for a total that only other depots than the open one block. */
  isBlockedElsewhere?: boolean;
  base_load_excesses?: { depot: string; circuit: string; cap_amps: number; base_load_amps: number; source: string }[];
  secured?: boolean;
  unsecured_depots?: { id: string; unconfirmed_chargers?: string[] }[];
}

interface PendingDepot {
  id: string;
  status: "saved" | "blocked";
  excess_amps?: number;
  blockers?: Blocker[];
}

interface Blocker {
  charger: string;
  exposure_amps: number;
  excess_amps: number;
  lease_remaining_ms: number;
  fallback_amps: number;
  reason: "unreachable" | "uncontrolled" | "settling" | "unacknowledged";
}

interface TargetChanges {
  target_changes?: TargetChange[];
  paused_count?: number;
}

/** The changes of a dry run are those with the rule active. */
interface WriteResult extends TargetChanges {
  dry_run?: boolean;
  version?: number;
  /** What saving does now, if the rule starts later in any depot. */
  immediate?: TargetChanges;
  /** What the start then changes, from the targets that saving leaves. */
  at_start?: TargetChanges;
  schedules?: ScheduleChange[];
}

/** The state of a rule in one time zone, before and after a write. */
interface ScheduleChange {
  time_zone: string;
  old?: ScheduleState;
  new?: ScheduleState;
}

interface ScheduleState {
  state: "active" | "scheduled" | "ended";
  /** Only if it is scheduled. */
  start_time?: string;
  /** Of the current or the next window. */
  end_time?: string;
}

interface TargetChange {
  depot: string;
  charger: string;
  old_target_amps: number;
  new_target_amps: number;
  paused_first?: boolean;
  plugged: boolean;
}

interface ClusterStatus {
  has_quorum: boolean;
  healthy: boolean;
  problems: string[];
  /** Set until an admin confirms a restore. */
  recovery?: object;
  depot_count: number;
  unowned_depot_count: number;
  stores: NodeStatus[];
  controllers: NodeStatus[];
  gateways: NodeStatus[];
  apis: NodeStatus[];
}

/** A node of any role. Only stores have voter and leader, and only controllers draining and depot_count. */
interface NodeStatus {
  name: string;
  reachable: boolean;
  address?: string;
  unavailable_reason?: string;
  voter?: boolean;
  leader?: boolean;
  draining?: boolean;
  depot_count?: number;
}

interface Identity {
  id: string;
  role: string;
}

type Severity = "ok" | "info" | "warning" | "critical" | "muted";

/** An empty string stands for nothing. */
type Content = Node | string | number;

type Attributes = Record<string, string | number>;

interface Column<Row> {
  title: string;
  /** Selects the cell's alignment, and its position in the card that a row becomes on a phone. */
  className?: "name" | "state" | "load" | "number" | "time" | "text" | "text explanation" | "detail" | "actions";
  render(row: Row): Content | Content[];
}

interface Table<Row> {
  columns: Column<Row>[];
  /** Identifies a row across refreshes. */
  getKey(row: Row): string;
  emptyText: string;
  pageSize?: number;
  handlePageChange?(): void;
}

interface Page<Row> {
  rows: Row[];
  /** The number of rows on earlier pages. */
  offset: number;
  totalCount: number;
}

interface Total {
  label: string;
  value: Content;
  note?: string;
  severity?: Severity | false;
}

interface Effect {
  field: keyof RuleEffects;
  /** The choice in the form. */
  label: string;
  unit: string;
  minimum: number;
  maximum: number;
  isCap?: boolean;
  /** It needs a fleet or label scope. */
  isTotal?: boolean;
  /** The only tier that may have the effect. */
  tier?: string;
  describe(value: string, scope: Scope): string;
}

interface RequestOptions {
  method?: string;
  query?: Record<string, string>;
  headers?: Record<string, string>;
  body?: object;
  signal?: AbortSignal;
  timeoutMs?: number;
}

/** Data that the page polls. */
interface Source<Value> {
  /** Elements with this data-source attribute turn grey while the value is stale. */
  name: string;
  /** Set if the view's event stream reports the changes that matter, so that the source is seldom polled. */
  followsEvents?: boolean;
  load(signal: AbortSignal): Promise<Value>;
  /** Called after each request, and when the value becomes stale. The value is undefined if none has arrived. */
  render(value: Value | undefined, isStale: boolean): void;
  /** Returns an empty string for the general description. */
  describeError?(error: unknown): string;
}

/** What the parts of a depot's view share. */
interface DepotContext {
  id: string;
  identity: Identity;
  /** The latest from the store. */
  configuration?: Depot;
  rules?: Rule[];
  /** The latest from the controller. */
  status?: DepotStatus;
  describeError(error: unknown): string;
}

/** One change of a rule. All attempts to send it carry the same key. */
interface Write {
  rule: Rule;
  method: "PUT" | "DELETE";
  idempotencyKey: string;
}

/** The history form's content. A text that the user has left out is empty. */
interface HistoryQuery {
  /** The date on which the night of the shortfalls began, or empty for the latest. */
  night: string;
  rule: string;
  depot: string;
  zone: string;
  /** Empty without a rule and a depot. */
  path: string;
  parameters: Record<string, string>;
}

interface CapHistory {
  from: string;
  until: string;
  summary: {
    text: string[];
    states: Record<string, { count: number }>;
    unrecorded: { count: number };
    lasting_excesses: { count: number };
    longest_excesses: CapInterval[];
  };
  interval_count: number;
  intervals: CapInterval[];
}

interface CapInterval {
  start: string;
  end: string;
  ongoing?: boolean;
  clipped?: boolean;
  state: "enforced" | "exceeded" | "briefly_exceeded" | "gap";
  rule?: string;
  depot?: string;
  time_zone?: string;
  definition?: RuleBody;
  cap?: string;
  detail?: string;
}

interface ShortfallList {
  shortfalls: Shortfall[];
  omitted_count: number;
  nights: { depot: string; night: string; missing_seconds: number; is_truncated?: boolean }[];
}

interface Shortfall {
  charger: string;
  depot: string;
  night: string;
  paused_seconds: number;
  limited_seconds: number;
}
