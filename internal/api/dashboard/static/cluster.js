import { callAPI } from "./api.js";
import { createBadge, createElement, renderContent, showView } from "./dom.js";
import { formatSentence } from "./format.js";
import { startPolling } from "./polling.js";
import { renderTable, renderTotals } from "./table.js";

/** @type {{cluster: ClusterStatus | undefined, isStale: boolean}} */
let latest = { cluster: undefined, isStale: false };
/** Set while the cluster view is open. @type {(() => void) | undefined} */
let renderView;

/** @param {NodeStatus} node @returns {[Severity, string]} */
function getNodeState(node) {
  if (!node.reachable) return ["critical", "unreachable"];
  if (node.unavailable_reason) return ["warning", "not ready"];
  if (node.draining) return ["warning", "draining"];
  if (node.voter === undefined) return ["ok", "running"];
  if (!node.voter) return ["warning", "recovering"];
  return ["ok", node.leader ? "leader" : "follower"];
}

/** @param {ClusterStatus} cluster @returns {[Severity, string]} */
function getHealth(cluster) {
  if (!cluster.has_quorum) return ["critical", "no quorum"];
  if (cluster.unowned_depot_count > 0) return ["critical", "depots without a controller"];
  if (cluster.recovery) return ["critical", "restore not confirmed"];
  if (cluster.healthy) return ["ok", "healthy"];
  return cluster.gateways.some((gateway) => gateway.reachable) ? ["warning", "degraded"] : ["critical", "no gateway"];
}

/** @type {Table<NodeStatus>} */
const nodeTable = {
  getKey: (node) => node.name,
  emptyText: "None is known.",
  columns: [
    { title: "Name", className: "name", render: (node) => node.name },
    { title: "State", className: "state", render: (node) => createBadge(...getNodeState(node)) },
    { title: "Depots", className: "number", render: (node) => node.depot_count ?? "" },
    { title: "Address", className: "text", render: (node) => node.address ?? "" },
    { title: "Detail", className: "text", render: (node) => node.unavailable_reason ?? "" },
  ],
};

/** @param {ClusterStatus | undefined} cluster @param {boolean} isStale */
function renderCluster(cluster, isStale) {
  const problems = isStale ? [] : (cluster?.problems ?? []);
  const problemList = createElement("ul", { class: "callout critical" }, ...problems.map((problem) => createElement("li", {}, formatSentence(problem))));
  renderContent("#problems", problems.length > 0 ? problemList : "");
  /** @type {(label: string, describe: (cluster: ClusterStatus) => Omit<Total, "label">) => Total} */
  const createTotal = (label, describe) => ({ label, ...(cluster ? describe(cluster) : { value: "unknown", severity: "muted" }) });
  renderTotals([
    createTotal("Store quorum", ({ has_quorum: hasQuorum }) => ({ value: hasQuorum ? "yes" : "no", severity: hasQuorum ? "ok" : "critical" })),
    createTotal("Depots without a controller", ({ unowned_depot_count: unownedCount, depot_count: depotCount }) => ({
      value: unownedCount, note: `of ${depotCount}`, severity: unownedCount > 0 && "critical",
    })),
  ]);
  for (const role of /** @type {const} */ (["stores", "controllers", "gateways", "apis"])) renderTable(`#${role}`, nodeTable, cluster?.[role]);
}

/** Keeps the badge in the header, and the cluster view if it is open, current. @param {AbortSignal} signal */
export function watchClusterHealth(signal) {
  /** @type {(cluster: ClusterStatus | undefined, isStale: boolean) => void} */
  const render = (cluster, isStale) => {
    latest = { cluster, isStale };
    renderContent("#cluster-health", cluster && !isStale ? createBadge(...getHealth(cluster)) : createBadge("muted", "unknown"));
    renderView?.();
  };
  render(undefined, false);
  startPolling(signal, { name: "cluster", load: () => /** @type {Promise<ClusterStatus>} */ (callAPI("cluster", { signal })), render });
}

/** @param {AbortSignal} signal @returns {Promise<void>} Resolves after the first result or failure. */
export function showCluster(signal) {
  showView("cluster-view", "Cluster");
  signal.addEventListener("abort", () => (renderView = undefined));
  return new Promise((resolve) => {
    renderView = () => {
      renderCluster(latest.cluster, latest.isStale);
      if (latest.cluster || latest.isStale) resolve();
    };
    renderView();
  });
}
