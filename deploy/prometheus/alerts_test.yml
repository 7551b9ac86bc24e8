# Each test lists all firing alerts, so it also shows that no other one fires.
# test/e2e/alerts_test.go runs the rules against a real cluster.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: transient faults, brief excesses and a few lease expiries fire nothing
    interval: 15s
    input_series:
      - &gateway {series: 'ampgrant_node_ready{instance="gateway-1", role="gateway"}', values: 1x40}
      - {series: 'ampgrant_node_ready{instance="api-1", role="api"}', values: 1x4 0 1x34}
      - {series: 'ampgrant_store_is_leader{instance="store-1"}', values: 1x4 0x35}
      - {series: 'ampgrant_store_is_leader{instance="store-2"}', values: 0x5 1x34}
      - {series: 'ampgrant_store_members{instance="store-2"}', values: 3x40}
      - {series: 'ampgrant_store_healthy_members{instance="store-2"}', values: 3x4 2x3 3x31}
      - {series: 'ampgrant_store_is_recovering{instance="store-1"}', values: 0x4 1x3 0x31}
      - {series: 'up{job="ampgrant", instance="store-1"}', values: 1x4 0x1 1x33}
      - {series: 'process_start_time_seconds{job="ampgrant", instance="store-1"}', values: 0x6 100x33}
      # store-1 has not applied the removal of a depot.
      - {series: 'ampgrant_store_depots{instance="store-1"}', values: 400x4 401x35}
      - {series: 'ampgrant_store_depots{instance="store-2"}', values: 400x40}
      - {series: ampgrant_store_chargers, values: 50x40}
      - {series: 'ampgrant_controller_depots{instance="controller-1"}', values: 200x40}
      - {series: 'ampgrant_controller_depots{instance="controller-2"}', values: 200x9 0 200x29}
      - {series: 'ampgrant_controller_confirmation_age_seconds{instance="controller-1"}', values: 0.05x40}
      - {series: 'ampgrant_controller_confirmation_age_seconds{instance="controller-2"}', values: 0.05x40}
      - {series: 'ampgrant_controller_depot_over_cap_seconds{depot="north"}', values: 2x20 15 30 2x17}
      - {series: 'ampgrant_controller_depot_offline{depot="north"}', values: 1 1 stale}
      - {series: 'ampgrant_controller_depot_offline{depot="south"}', values: _ _ 1 1 stale}
      - {series: ampgrant_controller_lease_expiries_total, values: 0x10 3x29}
      - {series: 'ampgrant_store_raft_write_seconds_bucket{le="0.064"}', values: 0+1x40}
      - {series: 'ampgrant_store_raft_write_seconds_bucket{le="+Inf"}', values: 0+1x3 5+1x36}
      - {series: 'ampgrant_api_requests_total{code="429"}', values: 0x4 50x35}
      - {series: ampgrant_gateway_rejected_connections_total, values: 7x40}
      - {series: 'ampgrant_failed_handshakes_total{cause="disconnected"}', values: 0+3x40}
      - {series: 'ampgrant_certificate_expiry_timestamp_seconds{certificate="credentials"}', values: 31536000x40}
      - {series: 'ampgrant_certificate_expiry_timestamp_seconds{certificate="https"}', values: 2592000x40}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[10m])', eval_time: 10m, exp_samples: []}

  - name: every node is down, so no ampgrant metric exists
    interval: 15s
    input_series:
      - {series: 'up{job="ampgrant", instance="store-1"}', values: 0x40}
    promql_expr_test:
      - expr: &firing count by (alertname, instance, depot) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AmpgrantNoQuorum"}', value: 1}
          - {labels: '{alertname="AmpgrantNodeDown", instance="store-1"}', value: 1}

  - name: the majority is lost, and no alert blames another role
    interval: 15s
    input_series:
      - {series: 'ampgrant_store_is_leader{instance="store-1"}', values: 0x40}
      - {series: 'ampgrant_store_is_recovering{instance="store-1"}', values: 1x40}
      - {series: 'ampgrant_store_depots{instance="store-1"}', values: 400x40}
      - {series: 'ampgrant_store_members{instance="store-1"}', values: 3x40}
      - {series: 'ampgrant_store_healthy_members{instance="store-1"}', values: 1x40}
      - {series: 'ampgrant_controller_confirmation_age_seconds{instance="controller-1"}', values: 0+15x40}
      - {series: 'ampgrant_node_ready{instance="api-1", role="api"}', values: 0x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AmpgrantNoQuorum"}', value: 1}
          - {labels: '{alertname="AmpgrantStoreRecovering", instance="store-1"}', value: 1}

  - name: only the stores run
    interval: 15s
    input_series:
      - {series: ampgrant_store_is_leader, values: 1x40}
      - {series: ampgrant_store_depots, values: 400x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 30s
        exp_samples:
          - {labels: '{alertname="AmpgrantUnownedDepots"}', value: 1}
          - {labels: '{alertname="AmpgrantNoGateway"}', value: 1}
          - {labels: '{alertname="AmpgrantNoAPI"}', value: 1}

  - name: lasting faults beside a working leader
    interval: 15s
    input_series:
      - *gateway
      - {series: 'ampgrant_node_ready{instance="api-1", role="api"}', values: 1x40}
      - {series: 'ampgrant_node_ready{instance="api-2", role="api"}', values: 0x40}
      - {series: 'ampgrant_store_is_leader{instance="store-1"}', values: 1x40}
      - {series: 'ampgrant_store_members{instance="store-1"}', values: 5x40}
      - {series: 'ampgrant_store_healthy_members{instance="store-1"}', values: 4x40}
      - {series: 'ampgrant_store_raft_write_seconds_bucket{instance="store-2", le="0.128"}', values: 0+50x40}
      - {series: 'ampgrant_store_raft_write_seconds_bucket{instance="store-2", le="+Inf"}', values: 0+100x40}
      - {series: 'process_start_time_seconds{job="ampgrant", instance="store-3"}', values: 0+15x40}
      - {series: 'ampgrant_store_is_unconfirmed{instance="store-1"}', values: 1x40}
      - {series: 'ampgrant_store_checksum_mismatches_total{instance="store-1"}', values: 0x20 1x19}
      - {series: 'ampgrant_store_clock_dispute_seconds{instance="store-1"}', values: 3600x40}
      - {series: 'ampgrant_store_clock_offset_seconds{instance="store-1", role="gateway", name="gateway-1"}', values: -2x40}
      - {series: 'ampgrant_store_node_up{instance="store-1", role="api", name="api-2"}', values: 0x40}
      - {series: ampgrant_store_chargers, values: 60000x40}
      - {series: ampgrant_controller_lease_expiries_total, values: 0x35 1000x4}
      - {series: 'ampgrant_controller_depot_over_cap_seconds{depot="north"}', values: 0+15x40}
      - {series: 'ampgrant_controller_depot_unsecured_rules{depot="north"}', values: 1x40}
      - {series: 'ampgrant_controller_depot_offline{depot="south"}', values: 1x40}
      - {series: 'ampgrant_controller_depot_stale_high_readings{depot="south"}', values: 1x40}
      - {series: 'ampgrant_controller_depot_overdrawing_chargers{depot="south"}', values: 1x40}
      - {series: 'ampgrant_controller_depot_assertion_failed{depot="west"}', values: 1x40}
      - {series: 'ampgrant_controller_assertion_failures_total{instance="controller-1"}', values: 0x20 1x19}
      - {series: 'ampgrant_api_requests_total{instance="api-1", code="429"}', values: 0+10x40}
      - {series: 'ampgrant_gateway_rejected_connections_total{instance="gateway-1"}', values: 0+10x40}
      - {series: 'ampgrant_failed_handshakes_total{instance="gateway-1", cause="expired"}', values: 0+10x40}
      - {series: 'ampgrant_gateway_charger_expiry_timestamp_seconds{instance="gateway-1"}', values: 7000000x40}
      - {series: 'ampgrant_certificate_expiry_timestamp_seconds{instance="api-1", certificate="credentials"}', values: 7000000x40}
      - {series: 'ampgrant_certificate_expiry_timestamp_seconds{instance="api-2", certificate="https"}', values: 1x40}
      - {series: 'ampgrant_certificate_reload_failed{instance="api-2", certificate="https"}', values: 1x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AmpgrantNodeNotReady", instance="api-2"}', value: 1}
          - {labels: '{alertname="AmpgrantNodeMissing"}', value: 1}
          - {labels: '{alertname="AmpgrantStaleHighReading", depot="south"}', value: 1}
          - {labels: '{alertname="AmpgrantChargerOverdraws", depot="south"}', value: 1}
          - {labels: '{alertname="AmpgrantAssertionFailed", instance="controller-1"}', value: 1}
          - {labels: '{alertname="AmpgrantRecoveryUnconfirmed"}', value: 1}
          - {labels: '{alertname="AmpgrantStoreDiverged"}', value: 1}
          - {labels: '{alertname="AmpgrantClocksDisagree"}', value: 1}
          - {labels: '{alertname="AmpgrantClockWrong"}', value: 1}
          - {labels: '{alertname="AmpgrantStoreMemberMissing"}', value: 1}
          - {labels: '{alertname="AmpgrantStoreDiskSlow", instance="store-2"}', value: 1}
          - {labels: '{alertname="AmpgrantNodeRestarting", instance="store-3"}', value: 1}
          - {labels: '{alertname="AmpgrantLeaseExpiries"}', value: 1}
          - {labels: '{alertname="AmpgrantCapNotEnforced", depot="north"}', value: 1}
          - {labels: '{alertname="AmpgrantScheduledCapUnsecured", depot="north"}', value: 1}
          - {labels: '{alertname="AmpgrantDepotOffline", depot="south"}', value: 1}
          - {labels: '{alertname="AmpgrantDepotStopped", depot="west"}', value: 1}
          - {labels: '{alertname="AmpgrantRequestsRefused", instance="api-1"}', value: 1}
          - {labels: '{alertname="AmpgrantGatewayFull", instance="gateway-1"}', value: 1}
          - {labels: '{alertname="AmpgrantHandshakesRefused", instance="gateway-1"}', value: 1}
          - {labels: '{alertname="AmpgrantChargerCertificateExpiring"}', value: 1}
          - {labels: '{alertname="AmpgrantCertificateExpiring", instance="api-1"}', value: 1}
          - {labels: '{alertname="AmpgrantCertificateExpired", instance="api-2"}', value: 1}
          - {labels: '{alertname="AmpgrantCertificateReloadFailed", instance="api-2"}', value: 1}

  - name: the disks of both followers hang, and the leader counts them as healthy
    interval: 15s
    input_series:
      - *gateway
      - &api {series: 'ampgrant_node_ready{instance="api-1", role="api"}', values: 1x40}
      - &leader {series: 'ampgrant_store_is_leader{instance="store-1"}', values: 1x40}
      - {series: 'ampgrant_store_members{instance="store-1"}', values: 3x40}
      - {series: 'ampgrant_store_voters{instance="store-1"}', values: 3x40}
      - &healthy {series: 'ampgrant_store_healthy_members{instance="store-1"}', values: 3x40}
      - &ready {series: 'ampgrant_node_ready{instance="store-1", role="store"}', values: 1x40}
      - {series: 'ampgrant_node_ready{instance="store-2", role="store"}', values: 0x40}
      - {series: 'ampgrant_node_ready{instance="store-3", role="store"}', values: 0x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AmpgrantNoQuorum"}', value: 1}
          - {labels: '{alertname="AmpgrantNodeNotReady", instance="store-2"}', value: 1}
          - {labels: '{alertname="AmpgrantNodeNotReady", instance="store-3"}', value: 1}

  - name: a firewall blocks the ports of a store and a controller, whose own connections work
    interval: 15s
    input_series:
      - *gateway
      - *api
      - *leader
      - {series: 'ampgrant_store_members{instance="store-1"}', values: 4x40}
      - *healthy
      - *ready
      # Two of three voters are a quorum, whatever the number of learners.
      - {series: 'ampgrant_store_voters{instance="store-1"}', values: 3x40}
      - {series: 'ampgrant_node_ready{instance="store-2", role="store"}', values: 1x40}
      - {series: 'ampgrant_node_ready{instance="store-3", role="store"}', values: 0x40}
      - {series: 'ampgrant_store_controllers{instance="store-1"}', values: 2x40}
      - {series: 'ampgrant_gateway_streams{instance="gateway-1"}', values: 1x40}
      - {series: 'ampgrant_gateway_streams{instance="gateway-2"}', values: 2x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AmpgrantNodeNotReady", instance="store-3"}', value: 1}
          - {labels: '{alertname="AmpgrantStoreMemberMissing"}', value: 1}
          - {labels: '{alertname="AmpgrantControllerUnreachable", instance="gateway-1"}', value: 1}

  - name: one total stays exceeded through a change of leader, and another only briefly
    interval: 15s
    input_series:
      - *gateway
      - *api
      - {series: 'ampgrant_store_is_leader{instance="store-1"}', values: 1x37 0x2}
      - {series: 'ampgrant_store_is_leader{instance="store-2"}', values: 0x37 1x2}
      - {series: 'ampgrant_store_total_exceeded{instance="store-1", rule="feeder"}', values: 1x40}
      - {series: 'ampgrant_store_total_exceeded{instance="store-2", rule="feeder"}', values: 1x40}
      - {series: 'ampgrant_store_total_exceeded{instance="store-1", rule="outdated"}', values: _x38 1x2}
      - {series: 'ampgrant_store_total_exceeded{instance="store-2", rule="brief"}', values: _x38 1x2}
    promql_expr_test:
      - expr: count by (alertname, rule) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AmpgrantTotalNotEnforced", rule="feeder"}', value: 1}

  - name: a failover and a catch-up of the record store, and a short outage of the CSMS, fire nothing
    interval: 15s
    input_series:
      - *gateway
      - *api
      - *leader
      - *ready
      - {series: 'ampgrant_records_is_serving{instance="store-1"}', values: 0x4 1x35}
      - {series: 'ampgrant_records_is_ready{instance="store-1"}', values: 0x30 1x9}
      - {series: 'ampgrant_store_history_queue_fill_ratio{instance="store-1"}', values: 0x2 0.5x1 0.02x35}
      - {series: 'ampgrant_records_disk_free_bytes{instance="store-1"}', values: 5e9x40}
      - {series: ampgrant_billing_oldest_pending_seconds, values: 0+15x40}
      - {series: ampgrant_billing_bytes, values: 0+1x40}
      - {series: ampgrant_billing_quota_bytes, values: 100x40}
      - {series: ampgrant_billing_rejected_messages, values: 0x40}
      - {series: ampgrant_billing_held_messages, values: 0x40}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[10m])', eval_time: 10m, exp_samples: []}

  - name: the record store has lost its leader over full disks
    interval: 15s
    input_series:
      - *gateway
      - *api
      - *leader
      - *ready
      - {series: 'ampgrant_records_is_serving{instance="store-1"}', values: 0x40}
      - {series: 'ampgrant_records_is_ready{instance="store-1"}', values: 0x40}
      - {series: 'ampgrant_records_disk_free_bytes{instance="store-1"}', values: 2e8x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AmpgrantRecordStoreDown"}', value: 1}
          - {labels: '{alertname="AmpgrantStoreDiskLow", instance="store-1"}', value: 1}

  - name: one member has no records, and billing messages need an admin
    interval: 1m
    input_series:
      - *gateway
      - *api
      - *leader
      - *ready
      - {series: 'ampgrant_records_is_serving{instance="store-2"}', values: 1x40}
      - {series: 'ampgrant_store_history_queue_fill_ratio{instance="store-2"}', values: 0.5x40}
      - {series: 'ampgrant_records_is_ready{instance="store-1"}', values: 0x40}
      - {series: ampgrant_billing_oldest_pending_seconds, values: 0+60x40}
      - {series: ampgrant_billing_bytes, values: 81x40}
      - {series: ampgrant_billing_quota_bytes, values: 100x40}
      - {series: ampgrant_billing_rejected_messages, values: 1x40}
      - {series: ampgrant_billing_held_messages, values: 1x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="AmpgrantRecordMemberNotReady", instance="store-1"}', value: 1}
          - {labels: '{alertname="AmpgrantHistoryNotStored"}', value: 1}
          - {labels: '{alertname="AmpgrantBillingDelayed"}', value: 1}
          - {labels: '{alertname="AmpgrantBillingOutboxFull"}', value: 1}
          - {labels: '{alertname="AmpgrantBillingRejected"}', value: 1}
          - {labels: '{alertname="AmpgrantBillingHeld"}', value: 1}

  - name: a firewall cuts a follower off from a controller
    interval: 15s
    input_series:
      - *gateway
      - *api
      - *leader
      - *ready
      - {series: 'ampgrant_node_ready{instance="store-2", role="store"}', values: 1x40}
      - {series: 'ampgrant_store_node_up{instance="store-1", role="controller", name="controller-1"}', values: 1x40}
      - {series: 'ampgrant_store_node_up{instance="store-2", role="controller", name="controller-1"}', values: 0x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AmpgrantStoreLinkDown", instance="store-2"}', value: 1}

  - name: a lagging archive, and a confirmed restore that holds a depot
    interval: 15s
    input_series:
      - {series: 'ampgrant_archive_lag_seconds{instance="archiver"}', values: 0+15x40}
      - {series: 'ampgrant_store_held_depots{instance="store-1"}', values: 1x40}
      - {series: 'ampgrant_store_disabled_tokens{instance="store-1"}', values: 0x40}
      - {series: 'ampgrant_store_is_unconfirmed{instance="store-1"}', values: 0x40}
      - {series: 'ampgrant_store_is_leader{instance="store-1"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~"AmpgrantArchive.*|AmpgrantRecovery.*"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AmpgrantArchiveLagging"}', value: 1}
          - {labels: '{alertname="AmpgrantRecoveryIncomplete"}', value: 1}

  - name: a lasting shortfall fires for its depot, also through a takeover
    interval: 15s
    input_series:
      - {series: 'ampgrant_controller_depot_short_vehicles{instance="controller-1", depot="north"}', values: 3x44 stale}
      - {series: 'ampgrant_controller_depot_short_vehicles{instance="controller-2", depot="north"}', values: _x48 3x10}
      - {series: 'ampgrant_controller_depot_short_vehicles{instance="controller-2", depot="south"}', values: 1x20 stale}
    promql_expr_test:
      - expr: &short count by (depot) (ALERTS{alertstate="firing", alertname="AmpgrantVehiclesShort"})
        eval_time: 9m
        exp_samples: []
      - expr: *short
        eval_time: 11m30s
        exp_samples: [{labels: '{depot="north"}', value: 1}]
      - expr: *short
        eval_time: 14m
        exp_samples: [{labels: '{depot="north"}', value: 1}]

  - name: an offline site's alert names the depot, the start of the outage and the offline limit
    interval: 15s
    input_series:
      - {series: 'ampgrant_store_site_offline_max_amps{depot="north", instance="store-1"}', values: 1000x40}
      - {series: 'ampgrant_store_site_offline_since_timestamp_seconds{depot="north", instance="store-1"}', values: 1799701204x40}
    alert_rule_test:
      - alertname: AmpgrantSiteOffline
        eval_time: 1m
        exp_alerts:
          - exp_labels: {depot: north, severity: critical}
            exp_annotations:
              summary: Depot north has been offline since 2027-01-11 21:00:04 +0000 UTC, and may draw 1000 A. New rules do not reach it.
              runbook: docs/runbook.md#a-site-is-offline

  - name: a lasting lag of either replica fires, and so does a limit that comes and goes
    interval: 15s
    input_series:
      - {series: 'ampgrant_node_ready{instance="store-1"}', values: 1x20}
      - {series: 'ampgrant_node_ready{instance="store-2"}', values: 1x20}
      - {series: 'ampgrant_records_is_ready{instance="store-3"}', values: 1x20}
      - {series: 'ampgrant_store_lag_seconds{instance="store-1"}', values: 0x16 5x3}
      - {series: 'ampgrant_store_lag_seconds{instance="store-2"}', values: 5x20}
      - {series: 'ampgrant_records_lag_seconds{instance="store-3"}', values: 5x20}
      - {series: 'ampgrant_store_is_limited_by_follower{instance="store-1"}', values: 0x8 1 0 1 0 0 1 1 0 1 0 1 0}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing", alertname=~".*Behind|.*Follower"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="AmpgrantStoreMemberBehind", instance="store-2"}', value: 1}
          - {labels: '{alertname="AmpgrantStoreMemberBehind", instance="store-3"}', value: 1}
          - {labels: '{alertname="AmpgrantWritesLimitedByFollower"}', value: 1}
