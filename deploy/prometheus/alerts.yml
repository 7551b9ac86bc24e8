# Alert rules for one ampgrant cluster, all of whose nodes are in the job "ampgrant".
# Test them with: promtool test rules alerts_test.yml
#
# critical: a cap is exceeded, vehicles are at their fallbacks, no rule can be entered,
# or the state cannot be trusted.
# warning: a spare is gone, or something will fail later.
#
# An alert about a depot has the label "depot". One fault can raise it for every depot,
# so group notifications by alertname.
groups:
  - name: ampgrant-critical
    rules:
      # The metric is the age of one excess. A busy depot nearly always has a recent one.
      # A cut to an unreachable charger takes up to one lease (30 s).
      - alert: AmpgrantCapNotEnforced
        expr: max by (depot) (ampgrant_controller_depot_over_cap_seconds) > 60
        labels: {severity: critical}
        annotations:
          summary: Depot {{ $labels.depot }} has been able to draw more than a cap for {{ $value | humanizeDuration }}.
          runbook: docs/runbook.md#a-cap-is-not-enforced

      # Each depot can keep within its budget while their base loads exceed the total.
      - alert: AmpgrantTotalNotEnforced
        expr: max by (rule) (ampgrant_store_total_exceeded and on (job, instance) ampgrant_store_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The depots of rule {{ $labels.rule }} can together draw more than its total.
          runbook: docs/runbook.md#a-cap-is-not-enforced

      - alert: AmpgrantDepotOffline
        expr: max by (depot) (ampgrant_controller_depot_offline) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No charger of depot {{ $labels.depot }} answers. They hold their fallbacks, and new rules do not reach them.
          runbook: docs/runbook.md#a-depot-is-offline

      - alert: AmpgrantSiteOffline
        expr: max by (depot) (ampgrant_store_site_offline_max_amps)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: >-
            Depot {{ $labels.depot }} has been offline since
            {{ with printf "max(ampgrant_store_site_offline_since_timestamp_seconds{depot=%q})" $labels.depot | query }}{{ . | first | value | toTime }}{{ end }},
            and may draw {{ $value }} A. New rules do not reach it.
          runbook: docs/runbook.md#a-site-is-offline

      # The delay skips what a late arrival or a short cap causes, and a later plan makes up for.
      - alert: AmpgrantVehiclesShort
        expr: max by (depot) (ampgrant_controller_depot_short_vehicles) > 0
        for: 10m
        keep_firing_for: 2m
        labels: {severity: warning}
        annotations:
          summary: In depot {{ $labels.depot }}, {{ $value }} vehicles are forecast to leave without their energy.
          runbook: docs/runbook.md#vehicles-will-be-short

      - alert: AmpgrantDepotStopped
        expr: max by (depot) (ampgrant_controller_depot_assertion_failed) == 1
        labels: {severity: critical}
        annotations:
          summary: An internal check failed in depot {{ $labels.depot }}, whose grants have stopped.
          runbook: docs/runbook.md#a-depots-grants-have-stopped

      - alert: AmpgrantAssertionFailed
        expr: increase(ampgrant_controller_assertion_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: An internal check failed in {{ $labels.instance }}, and a depot started a new epoch.
          runbook: docs/runbook.md#a-depots-grants-have-stopped

      - alert: AmpgrantChargerOverdraws
        expr: max by (depot) (ampgrant_controller_depot_overdrawing_chargers) > 0
        labels: {severity: critical}
        annotations:
          summary: A charger in depot {{ $labels.depot }} was measured above its limit.
          runbook: docs/runbook.md#a-charger-draws-more-than-its-limit

      - alert: AmpgrantStaleHighReading
        expr: max by (depot) (ampgrant_controller_depot_stale_high_readings) > 0
        labels: {severity: warning}
        annotations:
          summary: An earlier reading above max_base_load_amps still limits the chargers of depot {{ $labels.depot }}.
          runbook: docs/runbook.md#a-base-load-was-above-its-maximum

      # A leader keeps leading while its followers' disks hang, but they are not ready.
      - alert: AmpgrantNoQuorum
        expr: |
          (max(ampgrant_store_is_leader) or vector(0)) == 0
            or 2 * sum(ampgrant_node_ready{role="store"}) <= max(ampgrant_store_voters and ampgrant_store_is_leader == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Prometheus sees no store leader with a majority of ready members. Without one, writes fail and chargers go to their fallbacks.
          runbook: docs/runbook.md#no-quorum

      - alert: AmpgrantRecoveryUnconfirmed
        expr: max(ampgrant_store_is_unconfirmed and ampgrant_store_is_leader == 1) == 1
        labels: {severity: critical}
        annotations:
          summary: No limit rises until an admin confirms the state after a restore, override or divergence.
          runbook: docs/runbook.md#a-recovery-is-unconfirmed

      - alert: AmpgrantClocksDisagree
        expr: max(ampgrant_store_clock_dispute_seconds) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The servers' clocks disagree, so rules start early or end late.
          runbook: docs/runbook.md#clocks-disagree

      - alert: AmpgrantClockWrong
        expr: min by (name) (abs(ampgrant_store_clock_offset_seconds)) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The wall clock of {{ $labels.name }} differs from the store's clock by over 0.5 s.
          runbook: docs/runbook.md#clocks-disagree

      - alert: AmpgrantRecoveryIncomplete
        expr: |
          max(ampgrant_store_held_depots + ampgrant_store_disabled_tokens
            and ampgrant_store_is_unconfirmed == 0 and ampgrant_store_is_leader == 1) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A confirmed restore still holds depots, or has left tokens disabled.
          runbook: docs/runbook.md#a-recovery-is-unconfirmed

      - alert: AmpgrantArchiveLagging
        expr: ampgrant_archive_lag_seconds > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A restore of this archive would lose more than a minute.
          runbook: docs/runbook.md#the-archive-lags

      # The member that differs exits, so its peers' counters are the ones that rise.
      - alert: AmpgrantStoreDiverged
        expr: max(increase(ampgrant_store_checksum_mismatches_total[15m])) > 0
        labels: {severity: critical}
        annotations:
          summary: Store members had different states in the last 15 minutes, so no limit rises until an admin confirms.
          runbook: docs/runbook.md#a-store-has-diverged

      # A controller that is cut off from the store still lists its depots, but renews no lease.
      # Only the leader's count is current.
      - alert: AmpgrantUnownedDepots
        expr: |
          max(ampgrant_store_depots and ampgrant_store_is_leader == 1)
            - (max(ampgrant_store_delegated_depots) or vector(0))
            - (sum(ampgrant_controller_depots and ampgrant_controller_confirmation_age_seconds < 5 unless ampgrant_site_has_depot) or vector(0)) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} depots have no controller that reaches the store. Their chargers go to their fallbacks."
          runbook: docs/runbook.md#depots-without-a-controller

      # Single chargers lose their link all the time, also in a small fleet.
      - alert: AmpgrantLeaseExpiries
        expr: sum(increase(ampgrant_controller_lease_expiries_total[5m])) > clamp_min(0.01 * max(ampgrant_store_chargers), 10)
        labels: {severity: critical}
        annotations:
          summary: Over 1% of the chargers lost their leases in the last 5 minutes.
          runbook: docs/runbook.md#leases-expire

      # Without a quorum no node is ready, which AmpgrantNoQuorum explains.
      - alert: AmpgrantNoGateway
        expr: (sum(ampgrant_node_ready{role="gateway"}) or vector(0)) == 0 and on () ampgrant_store_is_leader == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No gateway is ready, so no charger can connect.
          runbook: docs/runbook.md#a-gateway-is-down-or-full

      - alert: AmpgrantNoAPI
        expr: (sum(ampgrant_node_ready{role="api"}) or vector(0)) == 0 and on () ampgrant_store_is_leader == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No api node is ready, so nobody can enter a rule.
          runbook: docs/runbook.md#an-api-node-is-down

      - alert: AmpgrantCertificateExpired
        expr: ampgrant_certificate_expiry_timestamp_seconds < time()
        labels: {severity: critical}
        annotations:
          summary: The {{ $labels.certificate }} certificate of this node has expired, and its new connections fail.
          runbook: docs/runbook.md#a-certificate-expires

      # Without a control leader, AmpgrantNoQuorum names the cause.
      - alert: AmpgrantRecordStoreDown
        expr: max(ampgrant_records_is_serving) == 0 and on () ampgrant_store_is_leader == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The record store has no leader. Billing messages wait in the chargers, and the history in the stores' memory.
          runbook: docs/runbook.md#the-record-store-is-down-or-behind

  - name: ampgrant-warning
    rules:
      - alert: AmpgrantScheduledCapUnsecured
        expr: max by (depot) (ampgrant_controller_depot_unsecured_rules) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A charger of depot {{ $labels.depot }} has not confirmed a scheduled cap, which may be exceeded when it starts.
          runbook: docs/runbook.md#a-cap-is-not-enforced

      - alert: AmpgrantControllerUnconfirmed
        expr: ampgrant_controller_confirmation_age_seconds > 5 and on () ampgrant_store_is_leader == 1
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: This controller does not reach the store leader.
          runbook: docs/runbook.md#a-controller-is-down-or-cut-off

      # A gateway keeps a stream to each controller that reaches the store.
      - alert: AmpgrantControllerUnreachable
        expr: (ampgrant_gateway_streams unless ampgrant_site_has_depot) < on () group_left max(ampgrant_store_controllers and ampgrant_store_is_leader == 1)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: This gateway does not reach every controller.
          runbook: docs/runbook.md#a-controller-is-down-or-cut-off

      - alert: AmpgrantStoreRecovering
        expr: ampgrant_store_is_recovering == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: This store member counts toward no quorum.
          runbook: docs/runbook.md#a-store-is-recovering

      # The aggregation keeps the alert through a change of leader.
      - alert: AmpgrantStoreMemberMissing
        expr: max(ampgrant_store_members - ampgrant_store_healthy_members and ampgrant_store_is_leader == 1) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} store members are down, cut off or without a vote."
          runbook: docs/runbook.md#a-store-is-down-or-cut-off

      - alert: AmpgrantStoreMemberBehind
        expr: >-
          (ampgrant_store_lag_seconds > 1 and on (job, instance) ampgrant_node_ready == 1)
          or (ampgrant_records_lag_seconds > 4 and on (job, instance) ampgrant_records_is_ready == 1)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: This store member is {{ $value | humanizeDuration }} behind the others, which can delay a failover.
          runbook: docs/runbook.md#a-store-is-behind

      # The aggregation keeps the alert through a change of leader.
      - alert: AmpgrantWritesLimitedByFollower
        expr: max(max_over_time(ampgrant_store_is_limited_by_follower[1m])) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A store member is too slow for the load, so routine writes are limited to its rate.
          runbook: docs/runbook.md#a-store-is-behind

      # A member with an empty disk needs minutes to copy the records.
      - alert: AmpgrantRecordMemberNotReady
        expr: >-
          ampgrant_records_is_ready == 0 and on (job, instance) ampgrant_node_ready == 1
          and on () ampgrant_records_is_serving == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: This store has no current copy of the record store.
          runbook: docs/runbook.md#the-record-store-is-down-or-behind

      - alert: AmpgrantHistoryNotStored
        expr: max(ampgrant_store_history_queue_fill_ratio) > 0.25
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Audit entries or cap records wait for the record store, and their queue is {{ $value | humanizePercentage }} full. A full one delays batches, or drops its oldest if the record store is down.
          runbook: docs/runbook.md#the-record-store-is-down-or-behind

      - alert: AmpgrantStoreDiskLow
        expr: ampgrant_records_disk_free_bytes < 2 * 1024 ^ 3
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: This store's disk has {{ $value | humanize1024 }}B free. Below 1 GiB, the record store accepts nothing new.
          runbook: docs/runbook.md#the-record-store-is-down-or-behind

      # Only the record store's leader exports the billing metrics. The aggregations keep an alert through a change of leader.
      - alert: AmpgrantBillingDelayed
        expr: max(ampgrant_billing_oldest_pending_seconds) > 15 * 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A billing message has waited {{ $value | humanizeDuration }} for the CSMS.
          runbook: docs/runbook.md#billing-messages-wait-or-were-rejected

      - alert: AmpgrantBillingOutboxFull
        expr: max(ampgrant_billing_bytes / ampgrant_billing_quota_bytes) > 0.8
        labels: {severity: warning}
        annotations:
          summary: The billing outbox is at {{ $value | humanizePercentage }} of its quota. Once it is full, messages stay in the chargers.
          runbook: docs/runbook.md#billing-messages-wait-or-were-rejected

      - alert: AmpgrantBillingRejected
        expr: max(ampgrant_billing_rejected_messages) > 0
        labels: {severity: warning}
        annotations:
          summary: The CSMS has rejected {{ $value }} billing messages, which wait for an admin.
          runbook: docs/runbook.md#billing-messages-wait-or-were-rejected

      - alert: AmpgrantBillingHeld
        expr: max(ampgrant_billing_held_messages) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} billing messages are held since a restore."
          runbook: docs/runbook.md#billing-messages-wait-or-were-rejected

      # Such a member votes, so the leader counts it as healthy.
      - alert: AmpgrantStoreLinkDown
        expr: >-
          count by (job, instance) (ampgrant_store_node_up == 0 and on (name) ampgrant_store_node_up == 1)
          and on (job, instance) ampgrant_node_ready == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: This store receives no heartbeats from {{ $value }} running nodes, which it could not serve as the leader.
          runbook: docs/runbook.md#a-store-is-down-or-cut-off

      # The range is shorter than "for", so that a single slow write cannot raise it.
      - alert: AmpgrantStoreDiskSlow
        expr: histogram_quantile(0.99, rate(ampgrant_store_raft_write_seconds_bucket[2m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99 of log writes on this member is above 100 ms.
          runbook: docs/runbook.md#a-stores-disk-is-slow-full-or-lost

      - alert: AmpgrantStoreDiskFull
        expr: ampgrant_store_is_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: This member's disk is full. Routine writes are refused unless a majority has room.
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

      - alert: AmpgrantHandshakesRefused
        expr: rate(ampgrant_failed_handshakes_total{cause=~"expired|revoked|unknown_ca"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: This node keeps refusing certificates ({{ $labels.cause }}).
          runbook: docs/runbook.md#a-charger-is-refused

      - alert: AmpgrantNodeDown
        expr: up{job="ampgrant"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Prometheus cannot scrape this node.
          runbook: docs/runbook.md#a-node-is-down

      # Controllers and recovering stores have alerts of their own.
      - alert: AmpgrantNodeNotReady
        expr: |
          ampgrant_node_ready{role!="controller"} == 0 and on () ampgrant_store_is_leader == 1
            unless on (job, instance) ampgrant_store_is_recovering == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: This {{ $labels.role }} node runs but is not ready.
          runbook: docs/runbook.md#a-node-is-down

      # This also covers a node that Prometheus does not know.
      - alert: AmpgrantNodeMissing
        expr: max by (role, name) (ampgrant_store_node_up and on (job, instance) ampgrant_store_is_leader == 1) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The store leader does not hear from the {{ $labels.role }} node {{ $labels.name }}.
          runbook: docs/runbook.md#a-node-is-down

      # A node that crashes every minute is never down for two.
      - alert: AmpgrantNodeRestarting
        expr: changes(process_start_time_seconds{job="ampgrant"}[15m]) > 3
        labels: {severity: warning}
        annotations:
          summary: This node has restarted {{ $value }} times in 15 minutes.
          runbook: docs/runbook.md#a-node-is-down

      # Certificates from other CAs often last only 90 days in all.
      - alert: AmpgrantCertificateExpiring
        expr: |
          ampgrant_certificate_expiry_timestamp_seconds{certificate="credentials"} - time() < 90 * 24 * 3600 > 0
            or ampgrant_certificate_expiry_timestamp_seconds - time() < 14 * 24 * 3600 > 0
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.certificate }} certificate of this node expires in {{ $value | humanizeDuration }}.
          runbook: docs/runbook.md#a-certificate-expires

      - alert: AmpgrantCertificateNotExtended
        expr: (ampgrant_gateway_short_certificate_expiry_timestamp_seconds > 0) - time() < 44 * 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The store has not extended this gateway's certificate. OCPP chargers refuse it in {{ $value | humanizeDuration }}.
          runbook: docs/runbook.md#a-certificate-expires

      - alert: AmpgrantChargerCertificateExpiring
        expr: min(ampgrant_gateway_charger_expiry_timestamp_seconds) - time() < 90 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: The certificate of a connected charger expires within 90 days.
          runbook: docs/runbook.md#a-certificate-expires

      - alert: AmpgrantCertificateReloadFailed
        expr: ampgrant_certificate_reload_failed == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: This node cannot load its {{ $labels.certificate }} files, and would not start with them.
          runbook: docs/runbook.md#a-certificate-expires
