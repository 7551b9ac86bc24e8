# Alert rules for one ampgrant cluster, all of whose nodes are in the job "ampgrant".
# Test them with: promtool test rules alerts_test.yml
groups:
  - name: ampgrant
    rules:
      - alert: AmpgrantCapNotEnforced
        expr: ampgrant_controller_over_cap_depots > 0
        # A cut to an unreachable charger takes up to one lease (30 s).
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A depot of this controller may draw more than a cap allows.
          runbook: docs/runbook.md#a-cap-is-not-enforced

      - alert: AmpgrantNoQuorum
        expr: (max(ampgrant_store_is_leader) or vector(0)) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The store has no leader. Writes fail and chargers go to their fallbacks.
          runbook: docs/runbook.md#no-quorum

      - alert: AmpgrantUnownedDepots
        expr: max(ampgrant_store_depots) > (sum(ampgrant_controller_depots) or vector(0))
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Some depots have no controller.
          runbook: docs/runbook.md#depots-without-a-controller

      - alert: AmpgrantControllerUnconfirmed
        expr: ampgrant_controller_confirmation_age_seconds > 5
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: This controller does not reach a store leader.
          runbook: docs/runbook.md#a-controller-is-down-or-cut-off

      # Single chargers lose their link all the time. Lower the share if yours do not.
      - alert: AmpgrantLeaseExpiries
        expr: sum(increase(ampgrant_controller_lease_expiries_total[5m])) > 0.01 * max(ampgrant_store_chargers)
        labels: {severity: critical}
        annotations:
          summary: Over 1% of the chargers lost their leases in 5 minutes.
          runbook: docs/runbook.md#leases-expire

      - alert: AmpgrantStoreRecovering
        expr: ampgrant_store_is_recovering == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: This store member counts toward no quorum.
          runbook: docs/runbook.md#a-store-is-recovering

      - alert: AmpgrantStoreMemberMissing
        expr: ampgrant_store_healthy_members < ampgrant_store_members and ampgrant_store_is_leader == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A store member is down, cut off or without a vote.
          runbook: docs/runbook.md#a-store-is-down-or-cut-off

      - alert: AmpgrantStoreDiskSlow
        expr: histogram_quantile(0.99, rate(ampgrant_store_raft_write_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99 of log writes on this member is above 100 ms.
          runbook: docs/runbook.md#a-stores-disk-is-slow-full-or-lost

      - alert: AmpgrantRequestsRefused
        expr: sum by (job, instance) (rate(ampgrant_api_requests_total{code="429"}[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: This api node answers 429.
          runbook: docs/runbook.md#requests-get-429

      - alert: AmpgrantGatewayFull
        expr: rate(ampgrant_gateway_rejected_connections_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: This gateway is at its connection limit.
          runbook: docs/runbook.md#a-gateway-is-down-or-full

      - alert: AmpgrantNodeDown
        expr: up{job="ampgrant"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Prometheus cannot scrape this node.
          runbook: docs/runbook.md#a-node-is-down

      - alert: AmpgrantCertificateExpiring
        expr: ampgrant_certificate_expiry_timestamp_seconds - time() < 90 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: A certificate of this node expires within 90 days.
          runbook: docs/runbook.md#a-certificate-expires
