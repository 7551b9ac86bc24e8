# Each test lists all firing alerts, so it also shows that no other one fires.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: transient faults and a few lease expiries fire nothing
    interval: 15s
    input_series:
      - {series: 'ampgrant_store_is_leader{instance="store-1"}', values: 1x4 0x35}
      - {series: 'ampgrant_store_is_leader{instance="store-2"}', values: 0x5 1x34}
      - {series: 'ampgrant_store_members{instance="store-2"}', values: 3x40}
      - {series: 'ampgrant_store_healthy_members{instance="store-2"}', values: 3x4 2x3 3x31}
      - {series: 'ampgrant_store_is_recovering{instance="store-1"}', values: 0x4 1x3 0x31}
      - {series: 'up{job="ampgrant", instance="store-1"}', values: 1x4 0x1 1x33}
      - {series: ampgrant_store_depots, values: 400x40}
      - {series: ampgrant_store_chargers, values: 60000x40}
      - {series: 'ampgrant_controller_depots{instance="controller-1"}', values: 200x40}
      - {series: 'ampgrant_controller_depots{instance="controller-2"}', values: 200x9 0 200x29}
      - {series: ampgrant_controller_over_cap_depots, values: 0 1x2 0x36}
      - {series: ampgrant_controller_lease_expiries_total, values: 0+5x40}
      - {series: ampgrant_controller_confirmation_age_seconds, values: 0.05x40}
      - {series: 'ampgrant_store_raft_write_seconds_bucket{le="0.004"}', values: 0+100x40}
      - {series: 'ampgrant_store_raft_write_seconds_bucket{le="+Inf"}', values: 0+100x40}
      - {series: 'ampgrant_api_requests_total{code="200"}', values: 0+100x40}
      - {series: 'ampgrant_api_requests_total{code="429"}', values: 0x4 50x35}
      - {series: ampgrant_gateway_rejected_connections_total, values: 7x40}
      - {series: ampgrant_certificate_expiry_timestamp_seconds, values: 31536000x40}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[10m])', eval_time: 10m, exp_samples: []}

  - name: every node is down, so no ampgrant metric exists
    interval: 15s
    input_series:
      - {series: 'up{job="ampgrant", instance="store-1"}', values: 0x40}
    promql_expr_test:
      - expr: &firing count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AmpgrantNoQuorum"}', value: 1}
          - {labels: '{alertname="AmpgrantNodeDown", instance="store-1"}', value: 1}

  - name: the majority is lost
    interval: 15s
    input_series:
      - {series: 'ampgrant_store_is_leader{instance="store-1"}', values: 0x40}
      - {series: 'ampgrant_store_is_recovering{instance="store-1"}', values: 1x40}
      - {series: 'ampgrant_store_members{instance="store-1"}', values: 3x40}
      - {series: 'ampgrant_store_healthy_members{instance="store-1"}', values: 1x40}
      - {series: 'ampgrant_controller_confirmation_age_seconds{instance="controller-1"}', values: 0+15x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AmpgrantNoQuorum"}', value: 1}
          - {labels: '{alertname="AmpgrantStoreRecovering", instance="store-1"}', value: 1}
          - {labels: '{alertname="AmpgrantControllerUnconfirmed", instance="controller-1"}', value: 1}

  - name: no controller runs
    interval: 15s
    input_series:
      - {series: ampgrant_store_is_leader, values: 1x40}
      - {series: ampgrant_store_depots, values: 400x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 30s
        exp_samples:
          - {labels: '{alertname="AmpgrantUnownedDepots"}', value: 1}

  - name: lasting faults beside a working leader
    interval: 15s
    input_series:
      - {series: 'ampgrant_store_is_leader{instance="store-1"}', values: 1x40}
      - {series: 'ampgrant_store_members{instance="store-1"}', values: 5x40}
      - {series: 'ampgrant_store_healthy_members{instance="store-1"}', values: 4x40}
      - {series: 'ampgrant_store_raft_write_seconds_bucket{instance="store-2", le="0.128"}', values: 0+50x40}
      - {series: 'ampgrant_store_raft_write_seconds_bucket{instance="store-2", le="+Inf"}', values: 0+100x40}
      - {series: ampgrant_store_chargers, values: 60000x40}
      - {series: ampgrant_controller_lease_expiries_total, values: 0x35 1000x4}
      - {series: 'ampgrant_controller_over_cap_depots{instance="controller-1"}', values: 1x40}
      - {series: 'ampgrant_api_requests_total{instance="api-1", code="429"}', values: 0+10x40}
      - {series: 'ampgrant_gateway_rejected_connections_total{instance="gateway-1"}', values: 0+10x40}
      - {series: 'ampgrant_certificate_expiry_timestamp_seconds{instance="api-1"}', values: 7000000x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AmpgrantStoreMemberMissing", instance="store-1"}', value: 1}
          - {labels: '{alertname="AmpgrantStoreDiskSlow", instance="store-2"}', value: 1}
          - {labels: '{alertname="AmpgrantLeaseExpiries"}', value: 1}
          - {labels: '{alertname="AmpgrantCapNotEnforced", instance="controller-1"}', value: 1}
          - {labels: '{alertname="AmpgrantRequestsRefused", instance="api-1"}', value: 1}
          - {labels: '{alertname="AmpgrantGatewayFull", instance="gateway-1"}', value: 1}
          - {labels: '{alertname="AmpgrantCertificateExpiring", instance="api-1"}', value: 1}
