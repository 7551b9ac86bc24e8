import { createBadge, renderTable, renderTotals, showView } from "./dom.js";

/** @param {ClusterStatus["stores"][number]} store @returns {[Severity, string]} */
function getStoreState(store) {
  if (!store.reachable) return ["critical", "unreachable"];
  if (store.unavailable_reason || !store.voter) return ["warning", "recovering"];
  return ["ok", store.leader ? "leader" : "follower"];
}

/** @param {ClusterStatus["controllers"][number]} controller @returns {[Severity, string]} */
function getControllerState(controller) {
  if (!controller.reachable) return ["critical", "unreachable"];
  return controller.draining ? ["warning", "draining"] : ["ok", "running"];
}

/** @param {ClusterStatus} cluster @returns {HTMLElement} */
export function createHealthBadge(cluster) {
  if (!cluster.has_quorum) return createBadge("critical", "no quorum");
  if (cluster.unowned_depot_count > 0) return createBadge("critical", "depots without a controller");
  const states = [...cluster.stores.map(getStoreState), ...cluster.controllers.map(getControllerState)];
  return states.every(([severity]) => severity === "ok") ? createBadge("ok", "healthy") : createBadge("warning", "degraded");
}

/** @type {Column<{name: string, address: string}>[]} */
const nodeColumns = [
  { title: "Name", render: (node) => node.name },
  { title: "Address", render: (node) => node.address },
];

/** @type {Column<ClusterStatus["stores"][number]>[]} */
const storeColumns = [
  ...nodeColumns,
  { title: "State", render: (store) => createBadge(...getStoreState(store)) },
  { title: "Detail", className: "text", render: (store) => store.unavailable_reason ?? "" },
];

/** @type {Column<ClusterStatus["controllers"][number]>[]} */
const controllerColumns = [
  ...nodeColumns,
  { title: "State", render: (controller) => createBadge(...getControllerState(controller)) },
  { title: "Depots", className: "number", render: (controller) => controller.depot_count },
];

/** @returns {Refresh} */
export function showCluster() {
  showView("cluster-view");
  return async (_signal, cluster) => {
    renderTotals([
      { label: "store quorum", value: cluster.has_quorum ? "yes" : "no", severity: cluster.has_quorum ? "ok" : "critical" },
      { label: "depots", value: cluster.depot_count },
      { label: "depots without a controller", value: cluster.unowned_depot_count, severity: cluster.unowned_depot_count > 0 && "critical" },
    ]);
    renderTable("#stores", storeColumns, cluster.stores);
    renderTable("#controllers", controllerColumns, cluster.controllers);
  };
}
