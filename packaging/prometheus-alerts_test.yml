# promtool test rules packaging/prometheus-alerts_test.yml
rule_files: [prometheus-alerts.yml]
tests:
  - name: a healthy server raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="coppice",instance="hub"}', values: 1+0x90}
      - {series: 'coppice_ready{job="coppice",instance="hub"}', values: 1+0x90}
      - {series: 'coppice_auth_refusing{job="coppice",instance="hub"}', values: 0+0x90}
      - {series: 'coppice_disk_full{job="coppice",instance="hub"}', values: 0+0x90}
      - {series: 'coppice_storage_failed{job="coppice",instance="hub"}', values: 0+0x90}
      - {series: 'coppice_storage_damaged{job="coppice",instance="hub"}', values: 0+0x90}
      - {series: 'coppice_corruptions_total{job="coppice",instance="hub"}', values: 3+0x90}
      - {series: 'coppice_alarms_total{job="coppice",instance="hub"}', values: 0+0x90}
      - {series: 'coppice_sync_rollbacks_total{job="coppice",instance="hub"}', values: 0+0x90}
      - {series: 'coppice_auth_lag_seconds{job="coppice",instance="hub"}', values: 60+0x90}
      - {series: 'coppice_link_lag_seconds{job="coppice",instance="hub"}', values: 60+0x90}
      - {series: 'coppice_link_set_aside_documents{job="coppice",instance="hub"}', values: 0+0x90}
      - {series: 'coppice_pending_records{job="coppice",instance="hub"}', values: 0+0x90}
      - {series: 'coppice_devices_stale{job="coppice",instance="hub"}', values: 0+0x90}
      - {series: 'coppice_certificate_expiry_timestamp_seconds{job="coppice",instance="hub"}', values: 8640000+0x90}
      - {series: 'coppice_catch_up_duration_seconds_bucket{job="coppice",instance="hub",le="32"}', values: 0+10x90}
      - {series: 'coppice_catch_up_duration_seconds_bucket{job="coppice",instance="hub",le="64"}', values: 0+10x90}
      - {series: 'coppice_catch_up_duration_seconds_bucket{job="coppice",instance="hub",le="+Inf"}', values: 0+10x90}
      - {series: 'coppice_catch_up_duration_seconds_count{job="coppice",instance="hub"}', values: 0+10x90}
    promql_expr_test: [{expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 90m, exp_samples: []}]
  - name: a restart raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="coppice",instance="hub"}', values: 1+0x87 0 0 0}
      - {series: 'coppice_ready{job="coppice",instance="hub"}', values: 1+0x85 0+0x4}
      - {series: 'coppice_alarms_total{job="coppice",instance="hub"}', values: 5+0x80 0+0x9}
    promql_expr_test: [{expr: *firing, eval_time: 90m, exp_samples: []}]
  - name: up
    interval: 1m
    input_series:
      - {series: 'up{job="coppice",instance="hub"}', values: 0+0x90}
    promql_expr_test: [{expr: *firing, eval_time: 90m, exp_samples: [{labels: '{alertname="CoppiceDown"}', value: 1}]}]
  - name: coppice_ready
    interval: 1m
    input_series:
      - {series: 'coppice_ready{job="coppice",instance="hub"}', values: 0+0x90}
    promql_expr_test: [{expr: *firing, eval_time: 90m, exp_samples: [{labels: '{alertname="CoppiceNotReady"}', value: 1}]}]
  - name: coppice_auth_refusing
    interval: 1m
    input_series:
      - {series: 'coppice_auth_refusing{job="coppice",instance="hub"}', values: 1+0x90}
    promql_expr_test: [{expr: *firing, eval_time: 90m, exp_samples: [{labels: '{alertname="CoppiceNotReady"}', value: 1}]}]
  - name: coppice_disk_full
    interval: 1m
    input_series:
      - {series: 'coppice_disk_full{job="coppice",instance="hub"}', values: 1+0x90}
    promql_expr_test: [{expr: *firing, eval_time: 90m, exp_samples: [{labels: '{alertname="CoppiceRefusesWrites"}', value: 1}]}]
  - name: coppice_storage_failed
    interval: 1m
    input_series:
      - {series: 'coppice_storage_failed{job="coppice",instance="hub"}', values: 1+0x90}
    promql_expr_test: [{expr: *firing, eval_time: 90m, exp_samples: [{labels: '{alertname="CoppiceRefusesWrites"}', value: 1}]}]
  - name: coppice_storage_damaged
    interval: 1m
    input_series:
      - {series: 'coppice_storage_damaged{job="coppice",instance="hub"}', values: 1+0x90}
    promql_expr_test: [{expr: *firing, eval_time: 90m, exp_samples: [{labels: '{alertname="CoppiceStorageDamaged"}', value: 1}]}]
  - name: coppice_corruptions_total
    interval: 1m
    input_series:
      - {series: 'coppice_corruptions_total{job="coppice",instance="hub"}', values: 0+0x60 1+0x30}
    promql_expr_test: [{expr: *firing, eval_time: 90m, exp_samples: [{labels: '{alertname="CoppiceIntegrityEvent"}', value: 1}]}]
  - name: coppice_alarms_total
    interval: 1m
    input_series:
      - {series: 'coppice_alarms_total{job="coppice",instance="hub"}', values: 0+0x60 1+0x30}
    promql_expr_test: [{expr: *firing, eval_time: 90m, exp_samples: [{labels: '{alertname="CoppiceIntegrityEvent"}', value: 1}]}]
  - name: coppice_sync_rollbacks_total
    interval: 1m
    input_series:
      - {series: 'coppice_sync_rollbacks_total{job="coppice",instance="hub"}', values: 0+0x60 1+0x30}
    promql_expr_test: [{expr: *firing, eval_time: 90m, exp_samples: [{labels: '{alertname="CoppiceIntegrityEvent"}', value: 1}]}]
  - name: coppice_auth_lag_seconds
    interval: 1m
    input_series:
      - {series: 'coppice_auth_lag_seconds{job="coppice",instance="hub"}', values: 0+60x90}
    promql_expr_test: [{expr: *firing, eval_time: 90m, exp_samples: [{labels: '{alertname="CoppiceRevocationsLag"}', value: 1}]}]
  - name: coppice_link_lag_seconds
    interval: 1m
    input_series:
      - {series: 'coppice_link_lag_seconds{job="coppice",instance="hub"}', values: 0+60x90}
    promql_expr_test: [{expr: *firing, eval_time: 90m, exp_samples: [{labels: '{alertname="CoppiceLinkLag"}', value: 1}]}]
  - name: coppice_link_set_aside_documents
    interval: 1m
    input_series:
      - {series: 'coppice_link_set_aside_documents{job="coppice",instance="hub"}', values: 1+0x90}
    promql_expr_test: [{expr: *firing, eval_time: 90m, exp_samples: [{labels: '{alertname="CoppiceDocumentsNotSyncing"}', value: 1}]}]
  - name: coppice_pending_records
    interval: 1m
    input_series:
      - {series: 'coppice_pending_records{job="coppice",instance="hub"}', values: 1+0x90}
    promql_expr_test: [{expr: *firing, eval_time: 90m, exp_samples: [{labels: '{alertname="CoppiceQuarantine"}', value: 1}]}]
  - name: coppice_devices_stale
    interval: 1m
    input_series:
      - {series: 'coppice_devices_stale{job="coppice",instance="hub"}', values: 1+0x90}
    promql_expr_test: [{expr: *firing, eval_time: 90m, exp_samples: [{labels: '{alertname="CoppiceStaleDevices"}', value: 1}]}]
  - name: coppice_certificate_expiry_timestamp_seconds
    interval: 1m
    input_series:
      - {series: 'coppice_certificate_expiry_timestamp_seconds{job="coppice",instance="hub"}', values: 864000+0x90}
    promql_expr_test: [{expr: *firing, eval_time: 90m, exp_samples: [{labels: '{alertname="CoppiceCertificateExpires"}', value: 1}]}]
  - name: slow catch-ups
    interval: 1m
    input_series:
      - {series: 'coppice_catch_up_duration_seconds_bucket{job="coppice",instance="hub",le="32"}', values: 0+1x90}
      - {series: 'coppice_catch_up_duration_seconds_bucket{job="coppice",instance="hub",le="64"}', values: 0+10x90}
      - {series: 'coppice_catch_up_duration_seconds_bucket{job="coppice",instance="hub",le="+Inf"}', values: 0+10x90}
      - {series: 'coppice_catch_up_duration_seconds_count{job="coppice",instance="hub"}', values: 0+10x90}
    promql_expr_test: [{expr: *firing, eval_time: 90m, exp_samples: [{labels: '{alertname="CoppiceSlowCatchUps"}', value: 1}]}]
