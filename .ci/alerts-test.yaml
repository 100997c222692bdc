# promtool test rules .ci/alerts-test.yaml. Each alert is quiet at first, and then fires.
rule_files: [../deploy/alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="unpick", instance="a"}', values: 1 0x5}
    alert_rule_test:
      - {eval_time: 2m, alertname: UnpickNodeDown}
      - eval_time: 3m
        alertname: UnpickNodeDown
        exp_alerts:
          - exp_labels: {severity: warning, job: unpick, instance: a}
            exp_annotations: {summary: "a cannot be scraped"}
  - interval: 1m
    input_series:
      - {series: 'unpick_replica_leader{instance="a", group="mail/0"}', values: 1 stale}
    alert_rule_test:
      - {eval_time: 2m, alertname: UnpickUnmonitored}
      - eval_time: 3m
        alertname: UnpickUnmonitored
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No node can be scraped: all are down, or the token has expired"}
  - interval: 1m
    input_series:
      - {series: 'unpick_group_expected{instance="c", group="mail/0"}', values: 1x5}
      - {series: 'unpick_replica_leader{instance="a", group="mail/0"}', values: 1 1 1 stale}
    alert_rule_test:
      - {eval_time: 3m, alertname: UnpickNoLeader}
      - eval_time: 4m
        alertname: UnpickNoLeader
        exp_alerts:
          - exp_labels: {severity: critical, group: mail/0}
            exp_annotations: {summary: "mail/0 has no leader"}
  - interval: 1m
    input_series:
      - {series: 'unpick_group_expected{instance="a", pod="a", group="mail/0"}', values: 1x5}
      - {series: 'unpick_replica_leader{instance="a", pod="a", group="mail/0"}', values: 1 0x5}
      - {series: 'unpick_replica_leader{instance="b", pod="b", group="mail/0"}', values: 0 1 1 0 0}
    alert_rule_test:
      - {eval_time: 3m, alertname: UnpickNoLeader}
      - eval_time: 4m
        alertname: UnpickNoLeader
        exp_alerts:
          - exp_labels: {severity: critical, group: mail/0}
            exp_annotations: {summary: "mail/0 has no leader"}
  - interval: 1m
    input_series:
      - {series: 'unpick_replica_healthy{instance="a", group="mail/0"}', values: 1 0x12}
    alert_rule_test:
      - {eval_time: 10m, alertname: UnpickReplicaUnhealthy}
      - eval_time: 11m
        alertname: UnpickReplicaUnhealthy
        exp_alerts:
          - exp_labels: {severity: warning, group: mail/0, instance: a}
            exp_annotations: {summary: "The replica of mail/0 on a is not healthy"}
  - interval: 1m
    input_series:
      - {series: 'unpick_replica_forked{instance="a", group="mail/0"}', values: 0 1}
    alert_rule_test:
      - {eval_time: 0m, alertname: UnpickGroupForked}
      - eval_time: 1m
        alertname: UnpickGroupForked
        exp_alerts:
          - exp_labels: {severity: critical, group: mail/0, instance: a}
            exp_annotations: {summary: "mail/0 has another history on a, and one must be chosen"}
  - interval: 1m
    input_series:
      - {series: 'unpick_repair_stalled_seconds{instance="a", repair="7"}', values: 0+60x3}
    alert_rule_test:
      - {eval_time: 1m, alertname: UnpickRepairStalled}
      - eval_time: 2m
        alertname: UnpickRepairStalled
        exp_alerts:
          - exp_labels: {severity: critical, repair: 7}
            exp_annotations: {summary: "Repair 7 is not moving"}
  - interval: 1m
    input_series:
      - {series: 'unpick_repair_withheld_seconds{instance="a", repair="7"}', values: _ 0 0}
    alert_rule_test:
      - {eval_time: 1m, alertname: UnpickRepairOverLimit}
      - eval_time: 2m
        alertname: UnpickRepairOverLimit
        exp_alerts:
          - exp_labels: {severity: critical, repair: 7}
            exp_annotations: {summary: "Repair 7 needs approval, and its outside effects wait"}
  - interval: 1m
    input_series:
      - {series: 'unpick_repair_unapproved_seconds{instance="a", repair="7"}', values: 3540 3600}
    alert_rule_test:
      - {eval_time: 0m, alertname: UnpickPlanForgotten}
      - eval_time: 1m
        alertname: UnpickPlanForgotten
        exp_alerts:
          - exp_labels: {severity: warning, repair: 7}
            exp_annotations: {summary: "Plan 7 has been neither applied nor discarded"}
  # The leader changes while the alert is pending.
  - interval: 1m
    input_series:
      - {series: 'unpick_outbox_failing_seconds{instance="a", group="mail/0"}', values: 0 60 stale}
      - {series: 'unpick_outbox_failing_seconds{instance="b", group="mail/0"}', values: _ _ 120}
    alert_rule_test:
      - {eval_time: 1m, alertname: UnpickEffectsFailing}
      - eval_time: 2m
        alertname: UnpickEffectsFailing
        exp_alerts:
          - exp_labels: {severity: critical, group: mail/0}
            exp_annotations: {summary: "mail/0 cannot send outside effects"}
  - interval: 1m
    input_series:
      - {series: 'unpick_outbox_oldest_seconds{instance="a", group="mail/0"}', values: 840+60x2}
    alert_rule_test:
      - {eval_time: 1m, alertname: UnpickEffectsLate}
      - eval_time: 2m
        alertname: UnpickEffectsLate
        exp_alerts:
          - exp_labels: {severity: warning, group: mail/0}
            exp_annotations: {summary: "mail/0 has old outside effects to send"}
  - interval: 1m
    input_series:
      - {series: 'unpick_inbox_oldest_seconds{instance="a", group="mail/0"}', values: 0+60x2}
    alert_rule_test:
      - {eval_time: 1m, alertname: UnpickCallsLate}
      - eval_time: 2m
        alertname: UnpickCallsLate
        exp_alerts:
          - exp_labels: {severity: critical, group: mail/0}
            exp_annotations: {summary: "mail/0 has calls that do not run"}
  - interval: 1m
    input_series:
      - {series: 'unpick_decisions_oldest_seconds{instance="a", group="mail/0"}', values: 86340 86400}
    alert_rule_test:
      - {eval_time: 0m, alertname: UnpickDecisionsOld}
      - eval_time: 1m
        alertname: UnpickDecisionsOld
        exp_alerts:
          - exp_labels: {severity: warning, group: mail/0}
            exp_annotations: {summary: "mail/0 has had an open decision for a day"}
  - interval: 1m
    input_series:
      - {series: 'unpick_repair_question_seconds{instance="a", repair="7"}', values: 86340 86400}
    alert_rule_test:
      - {eval_time: 0m, alertname: UnpickQuestionOld}
      - eval_time: 1m
        alertname: UnpickQuestionOld
        exp_alerts:
          - exp_labels: {severity: warning, repair: "7"}
            exp_annotations: {summary: "Repair 7 has had an open question for a day"}
  - interval: 1m
    input_series:
      - {series: 'unpick_certificate_remaining_seconds{instance="a"}', values: 2592000 2591940}
    alert_rule_test:
      - {eval_time: 0m, alertname: UnpickCertificateExpiring}
      - eval_time: 1m
        alertname: UnpickCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The certificate of a expires within 30 days"}
  - interval: 1m
    input_series:
      - {series: 'unpick_topology_blocked{instance="a"}', values: 0 1x7}
    alert_rule_test:
      - {eval_time: 5m, alertname: UnpickHealingBlocked}
      - eval_time: 6m
        alertname: UnpickHealingBlocked
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Replicas cannot be moved off dead or draining nodes"}
  - interval: 1m
    input_series:
      - {series: 'unpick_backup_lag_seconds{instance="a"}', values: 3+60x40}
      - {series: 'unpick_restore_held{instance="a"}', values: 1x40}
    alert_rule_test:
      - {eval_time: 2m, alertname: UnpickBackupBehind}
      - eval_time: 3m
        alertname: UnpickBackupBehind
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A restore would lose more than a minute of writes"}
      - {eval_time: 29m, alertname: UnpickRestoreHoldsEffects}
      - eval_time: 30m
        alertname: UnpickRestoreHoldsEffects
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Outside effects have not been released since a restore"}
  - interval: 1m
    input_series:
      - {series: 'unpick_disk_full_in_seconds{instance="a"}', values: 604800 604740x11}
      - {series: 'unpick_history_overdue_seconds{instance="a"}', values: 3540 3600}
    alert_rule_test:
      - {eval_time: 0m, alertname: UnpickHistoryOverdue}
      - eval_time: 1m
        alertname: UnpickHistoryOverdue
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "History is being kept past its retention"}
      - {eval_time: 10m, alertname: UnpickDiskFilling}
      - eval_time: 11m
        alertname: UnpickDiskFilling
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "History will fill the disk of a within a week"}
