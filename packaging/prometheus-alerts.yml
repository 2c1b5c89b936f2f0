# Prometheus alert rules for hubs and depots that are scraped as job="coppice"; see docs/operations.md.
groups:
  - name: coppice
    rules:
      - alert: CoppiceDown
        expr: up{job="coppice"} == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is unreachable, refuses credentials, or rejects the metrics token. GET /_up gives the reason."
      - alert: CoppiceNotReady
        expr: coppice_ready == 0 or coppice_auth_refusing == 1
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} answers 503 to clients."
      - alert: CoppiceRefusesWrites
        expr: coppice_disk_full == 1 or coppice_storage_failed == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has a full or failed disk."
      - alert: CoppiceStorageDamaged
        expr: coppice_storage_damaged == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has found a damaged file. With coppice_storage_data_lost, edits may be gone."
      - alert: CoppiceIntegrityEvent
        expr: increase(coppice_corruptions_total[1h]) > 0 or increase(coppice_alarms_total[1h]) > 0 or increase(coppice_sync_rollbacks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has met damaged data, a violated invariant or an old disk. Read its log."
      - alert: CoppiceRevocationsLag
        expr: coppice_auth_lag_seconds > 900
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has received no revocations for 15 minutes."
      - alert: CoppiceLinkLag
        expr: coppice_link_lag_seconds > 900
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up on {{ $labels.database }} for 15 minutes."
      - alert: CoppiceDocumentsNotSyncing
        expr: coppice_link_set_aside_documents > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has deferred or refused documents in {{ $labels.database }}."
      - alert: CoppiceQuarantine
        expr: max by (job, database) (coppice_pending_records) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Uploads to {{ $labels.database }} are not merged. Run coppice quarantine list."
      - alert: CoppiceSlowCatchUps
        expr: |
          histogram_quantile(0.5, sum by (job, instance, le) (rate(coppice_catch_up_duration_seconds_bucket[10m]))) > 30
          and sum by (job, instance) (increase(coppice_catch_up_duration_seconds_count[10m])) >= 20
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Half of the catch-ups with {{ $labels.instance }} take over 30 s."
      - alert: CoppiceStaleDevices
        # Only hubs know where each device last synced, and only they export this metric.
        expr: max by (job, database) (coppice_devices_stale) > 0
        for: 1h
        labels: {severity: info}
        annotations:
          summary: "Devices have not synced {{ $labels.database }} for three weeks. Run coppice devices --state stale."
      - alert: CoppiceCertificateExpires
        expr: coppice_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 30 days."
