// The parts of the REST API's documents that the dashboard reads, and its own types.

/** What is known of a depot even if no controller answers for it. */
interface DepotHeader {
  id: string;
  labels?: Record<string, string>;
  condition: "no_owner" | "stopped" | "unconfirmed" | "over_cap" | "restored" | "unresponsive" | "draining" | "paused" | "ok";
  owner?: string;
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
}

interface DepotSummary extends DepotHeader, DepotFigures {}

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
  cap_rule?: string;
  cap_scope?: "each_depot" | "total";
  base_load?: { amps: number[]; max_amps: number; source: "reading" | "stale" | "maximum"; age_ms: number };
  exposure_amps: number;
}

interface ChargerStatus {
  id: string;
  circuit: string;
  target_amps: number;
  limit_amps: number;
  fallback_amps: number;
  exposure_amps: number;
  rule_version: number;
  demand_min_amps: number;
  demand_max_amps: number;
  connected: boolean;
  responsive: boolean;
  draining: boolean;
  pending_increase?: object;
  uncontrolled_reason?: string;
  fault?: string;
  explanation: string;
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
  secured?: boolean;
  unsecured_depots?: { id: string; unconfirmed_chargers?: string[] }[];
}

interface PendingDepot {
  id: string;
  status: "saved" | "blocked";
  excess_amps?: number;
  blockers?: { charger: string; exposure_amps: number; excess_amps: number; lease_remaining_ms: number; fallback_amps: number }[];
}

interface WriteResult {
  version?: number;
  target_changes?: TargetChange[];
  paused_count?: number;
}

interface TargetChange {
  depot: string;
  charger: string;
  old_target_amps: number;
  new_target_amps: number;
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
  className?: "name" | "state" | "load" | "number" | "text" | "text explanation" | "detail" | "actions";
  render(row: Row): Content | Content[];
}

interface Table<Row> {
  columns: Column<Row>[];
  /** Identifies a row across refreshes. */
  getKey(row: Row): string;
  emptyText: string;
  maxRowCount?: number;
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
}

/** Data that the page polls. */
interface Source<Value> {
  /** Elements with this data-source attribute turn grey while the value is stale. */
  name: string;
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

interface CapInterval {
  start: string;
  end: string;
  ongoing?: boolean;
  state: "enforced" | "exceeded" | "briefly_exceeded" | "gap";
  rule?: string;
  depot?: string;
  time_zone?: string;
  definition?: RuleBody;
  cap?: string;
  detail?: string;
}

interface Shortfall {
  charger: string;
  depot: string;
  night: string;
  paused_seconds: number;
  limited_seconds: number;
}
