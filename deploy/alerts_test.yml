# promtool test rules alerts_test.yml
# A check that expects no alerts asserts that there are none.

rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: one node behind is not a stall, and a stall is not every node behind
    interval: 1m
    input_series:
      - {series: 'barge_state{instance="a",state="live"}', values: 0x40}
      - {series: 'barge_state{instance="b",state="live"}', values: 1x19 0x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: BargeNodeBehind}
      - eval_time: 15m
        alertname: BargeNodeBehind
        exp_alerts:
          - exp_labels: {severity: warn, instance: a, state: live}
            exp_annotations: {summary: a is behind the chain}
      - {eval_time: 15m, alertname: BargeChainStalled}
      - eval_time: 21m
        alertname: BargeChainStalled
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: No node is committing blocks}
      - {eval_time: 35m, alertname: BargeNodeBehind}

  - name: rebooted validators wait for one that is missing
    interval: 1m
    input_series:
      - {series: 'barge_awaited{instance="a",validator="v003"}', values: 1x5 0x5}
      - {series: 'barge_awaited{instance="b",validator="v003"}', values: 1x5 0x5}
      - {series: 'barge_awaited{instance="a",validator="v002"}', values: 0x10}
    alert_rule_test:
      - eval_time: 2m
        alertname: BargeAwaitsValidator
        exp_alerts:
          - exp_labels: {severity: page, validator: v003}
            exp_annotations: {summary: "Rebooted validators wait for v003, or for barge resume"}
      - {eval_time: 8m, alertname: BargeAwaitsValidator}

  - name: a chain whose nodes are all down has stalled
    interval: 1m
    input_series:
      - {series: 'barge_state{instance="a",state="live"}', values: 1x9 stale}
    alert_rule_test:
      - {eval_time: 9m, alertname: BargeChainStalled}
      - eval_time: 11m
        alertname: BargeChainStalled
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: No node is committing blocks}

  - name: most nodes name who is down, and one that is cut off accuses nobody
    interval: 1m
    input_series:
      - {series: 'barge_state{instance="a",state="live"}', values: 1x9 0x10}
      - {series: 'barge_validator_up{instance="a",validator="alice"}', values: 1x20}
      - {series: 'barge_validator_up{instance="b",validator="alice"}', values: 0x20}
      - {series: 'barge_validator_up{instance="a",validator="carol"}', values: 1x9 0x10}
      - {series: 'barge_validator_up{instance="b",validator="carol"}', values: 0x20}
      - {series: 'barge_validator_up{instance="a",validator="dave"}', values: 1x9 0x10}
      - {series: 'barge_validator_up{instance="b",validator="dave"}', values: 0x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: BargeValidatorDown}
      - eval_time: 12m
        alertname: BargeValidatorDown
        exp_alerts:
          - exp_labels: {severity: warn, validator: carol}
            exp_annotations: {summary: carol is down}
          - exp_labels: {severity: warn, validator: dave}
            exp_annotations: {summary: dave is down}
      - eval_time: 12m
        alertname: BargeChainStalled
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No node is committing blocks. Down: carol dave"}

  - name: one clock is wrong from its start, and later another steps
    interval: 30s
    input_series:
      - {series: 'barge_power_ratio{instance="a"}', values: 0.25x20}
      - {series: 'barge_power_ratio{instance="b"}', values: 0.25x20}
      - {series: 'barge_info{instance="a",role="validator"}', values: 1x20}
      - {series: 'barge_info{instance="b",role="validator"}', values: 1x20}
      - {series: 'barge_clock_seconds{instance="a"}', values: 7200+30x20}
      - {series: 'barge_clock_seconds{instance="b"}', values: 0+30x20}
      - {series: 'barge_clock_step_seconds{instance="a"}', values: 0x20}
      - {series: 'barge_clock_step_seconds{instance="b"}', values: 0x9 -30x10}
    alert_rule_test:
      - {eval_time: 4m, alertname: BargeManyClocksWrong}
      - eval_time: 4m
        alertname: BargeClockWrong
        exp_alerts:
          - exp_labels: {severity: warn, instance: a}
            exp_annotations: {summary: The clock of a is off by 2h 0m 0s}
      - eval_time: 7m
        alertname: BargeClockWrong
        exp_alerts:
          - exp_labels: {severity: warn, instance: a}
            exp_annotations: {summary: The clock of a is off by 2h 0m 0s}
          - exp_labels: {severity: warn, instance: b}
            exp_annotations: {summary: The clock of b is off by 30s}
      - eval_time: 7m
        alertname: BargeManyClocksWrong
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: The clocks of 50% of the power are wrong}

  - name: many witnesses of one liar raise one alert
    interval: 1m
    input_series:
      - {series: 'barge_equivocations_total{instance="a",validator="v1"}', values: 0 0 1 1}
      - {series: 'barge_equivocations_total{instance="b",validator="v1"}', values: 0 0 2 2}
      - {series: 'barge_equivocations_total{instance="a",validator="v2"}', values: 0x3}
    alert_rule_test:
      - {eval_time: 1m, alertname: BargeDoubleSigning}
      - eval_time: 2m
        alertname: BargeDoubleSigning
        exp_alerts:
          - exp_labels: {severity: page, validator: v1}
            exp_annotations: {summary: v1 signed twice}

  - name: nodes that fill are at the tip, but too many leave the window with too few copies
    interval: 1m
    input_series:
      - {series: 'barge_power_ratio{instance="a"}', values: 0.5x20}
      - {series: 'barge_power_ratio{instance="b"}', values: 0.25x20}
      - {series: 'barge_power_ratio{instance="c"}', values: 0.25x20}
      - {series: 'barge_info{instance="b",role="validator"}', values: 1x20}
      - {series: 'barge_info{instance="c",role="validator"}', values: 1x20}
      - {series: 'barge_filling{instance="b"}', values: 1x20}
      - {series: 'barge_filling{instance="c"}', values: 0x14 1x5}
      - {series: 'barge_state{instance="b",state="live"}', values: 0x20}
      - {series: 'barge_state{instance="b",state="filling"}', values: 1x20}
    alert_rule_test:
      - {eval_time: 14m, alertname: BargeTooFewFull}
      - {eval_time: 14m, alertname: BargeNodeBehind}
      - {eval_time: 14m, alertname: BargeChainStalled}
      - eval_time: 17m
        alertname: BargeTooFewFull
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Only 50% of the power holds the whole window: replace no more disks"}

  - name: a lost block pages for as long as it lasts
    interval: 1m
    input_series:
      - {series: 'barge_lost_blocks{instance="a"}', values: 0 2x100 0}
    alert_rule_test:
      - eval_time: 100m
        alertname: BargeBlocksLost
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: "a lacks a part of 2 blocks, and so do all its peers"}
      - {eval_time: 102m, alertname: BargeBlocksLost}

  - name: a validator that is cut off does not count, though it may sign
    interval: 1m
    input_series:
      - {series: 'barge_power_ratio{instance="a"}', values: 0.5x20}
      - {series: 'barge_power_ratio{instance="b"}', values: 0.5x20}
      - {series: 'barge_voting{instance="a"}', values: 1x20}
      - {series: 'barge_voting{instance="b"}', values: 1x20}
      - {series: 'barge_state{instance="a",state="live"}', values: 1x20}
      - {series: 'barge_state{instance="b",state="live"}', values: 1x9 0x10}
    alert_rule_test:
      - {eval_time: 9m, alertname: BargeQuorumAtRisk}
      - eval_time: 16m
        alertname: BargeQuorumAtRisk
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Only 50% of the power votes}

  - name: validators of 1.0.0, which export no power, divide what the others leave
    interval: 1m
    input_series:
      - {series: 'barge_power_ratio{instance="new"}', values: 0.5x20}
      - {series: 'barge_power_ratio{instance="follower"}', values: 0x20}
      - {series: 'barge_info{instance="new",role="validator"}', values: 1x20}
      - {series: 'barge_voting{instance="new"}', values: 1x20}
      - {series: 'barge_state{instance="new",state="live"}', values: 1x20}
      - {series: 'barge_info{instance="a",role="validator"}', values: 1x20}
      - {series: 'barge_voting{instance="a"}', values: 1x20}
      - {series: 'barge_state{instance="a",state="live"}', values: 1x20}
      - {series: 'barge_info{instance="b",role="validator"}', values: 1x20}
      - {series: 'barge_voting{instance="b"}', values: 1x9 0x10}
      - {series: 'barge_state{instance="b",state="live"}', values: 1x20}
      - {series: 'barge_validators{instance="a"}', values: 3x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: BargeQuorumAtRisk}
      - eval_time: 16m
        alertname: BargeQuorumAtRisk
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Only 75% of the power votes}

  - name: a follower need not vote
    interval: 1m
    input_series:
      - {series: 'barge_info{instance="a",role="validator"}', values: 1x20}
      - {series: 'barge_info{instance="b",role="follower"}', values: 1x20}
      - {series: 'barge_voting{instance="a"}', values: 1x9 0x10}
      - {series: 'barge_voting{instance="b"}', values: 0x20}
      - {series: 'barge_state{instance="a",state="live"}', values: 1x20}
      - {series: 'barge_state{instance="b",state="live"}', values: 1x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: BargeValidatorNotVoting}
      - eval_time: 16m
        alertname: BargeValidatorNotVoting
        exp_alerts:
          - exp_labels: {severity: warn, instance: a}
            exp_annotations: {summary: a follows the chain but does not vote}

  - name: a failed round now and then is normal
    interval: 1m
    input_series:
      - {series: 'barge_failed_rounds_total{instance="a"}', values: 0+1x30 36+6x30}
    alert_rule_test:
      - {eval_time: 30m, alertname: BargeRoundsFailing}
      - eval_time: 60m
        alertname: BargeRoundsFailing
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations: {summary: 6 rounds fail each minute}

  - name: slow posts
    interval: 1m
    input_series:
      - {series: 'barge_post_wait_seconds_bucket{le="6"}', values: 0+100x20 2090+90x20}
      - {series: 'barge_post_wait_seconds_bucket{le="10"}', values: 0+100x41}
      - {series: 'barge_post_wait_seconds_bucket{le="+Inf"}', values: 0+100x41}
    alert_rule_test:
      - {eval_time: 20m, alertname: BargePostsSlow}
      - eval_time: 40m
        alertname: BargePostsSlow
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations: {summary: One post in a hundred waits over 6 s}

  - name: a restart is not an outage
    interval: 1m
    input_series:
      - {series: 'up{job="barge",instance="a"}', values: 1 0 1 1 0x5}
      - {series: 'up{job="other",instance="b"}', values: 0x9}
    alert_rule_test:
      - {eval_time: 1m, alertname: BargeNodeDown}
      - eval_time: 7m
        alertname: BargeNodeDown
        exp_alerts:
          - exp_labels: {severity: warn, job: barge, instance: a}
            exp_annotations: {summary: a does not answer}

  - name: a node without posts fails none
    interval: 1m
    input_series:
      - {series: 'barge_posts_total{instance="a",outcome="saved"}', values: 0+30x20}
      - {series: 'barge_posts_total{instance="a",outcome="overloaded"}', values: 0+10x20}
      - {series: 'barge_posts_total{instance="b",outcome="saved"}', values: 0x20}
      - {series: 'barge_posts_total{instance="b",outcome="overloaded"}', values: 0x20}
    alert_rule_test:
      - eval_time: 20m
        alertname: BargePostsFailing
        exp_alerts:
          - exp_labels: {severity: warn, instance: a}
            exp_annotations: {summary: a fails to save 25% of its posts}

  - name: a large disk may fill at 66 GB a day
    interval: 1m
    input_series:
      - {series: 'barge_disk_free_bytes{instance="large"}', values: 1000e9-46e6x60}
      - {series: 'barge_disk_free_bytes{instance="small"}', values: 50e9-46e6x60}
      - {series: 'barge_disk_free_bytes{instance="full"}', values: 5e9x60}
    alert_rule_test:
      - eval_time: 60m
        alertname: BargeDiskFilling
        exp_alerts:
          - exp_labels: {severity: page, instance: small}
            exp_annotations: {summary: small is running out of disk}
          - exp_labels: {severity: page, instance: full}
            exp_annotations: {summary: full is running out of disk}

  - name: cold folders that do not answer, keep up or have room
    interval: 1m
    input_series:
      - {series: 'barge_cold_folders{instance="a", state="unmounted"}', values: 1x90}
      - {series: 'barge_cold_folders{instance="b", state="full"}', values: 1x90}
      - {series: 'barge_cold_waiting_segments{instance="a"}', values: 0+14x90}
      - {series: 'barge_cold_waiting_segments{instance="b"}', values: 2x90}
      - {series: 'barge_cold_free_bytes{instance="a"}', values: 1e12-1.8e9x90}
      - {series: 'barge_cold_free_bytes{instance="b"}', values: 20e12-1.8e9x90}
      - {series: 'barge_cold_free_bytes{instance="none"}', values: 0x90}
      - {series: 'barge_scrub_late_seconds{instance="a", pass="all"}', values: 86000+60x90}
      - {series: 'barge_scrub_late_seconds{instance="b", pass="all"}', values: 5x90}
    alert_rule_test:
      - eval_time: 90m
        alertname: BargeColdFolderUnusable
        exp_alerts:
          - exp_labels: {severity: warn, instance: a, state: unmounted}
            exp_annotations: {summary: a has a cold folder that is unmounted}
      - eval_time: 90m
        alertname: BargeColdFoldersBehind
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: "a cannot move old blobs, so its fast disk is filling"}
      - eval_time: 90m
        alertname: BargeColdFoldersFilling
        exp_alerts:
          - exp_labels: {severity: warn, instance: a}
            exp_annotations: {summary: The cold folders of a will be full within a day}
      - eval_time: 90m
        alertname: BargeScrubLate
        exp_alerts:
          - exp_labels: {severity: warn, instance: a}
            exp_annotations: {summary: The scrub of a is over a day late}

  - name: a chain without room pages once
    interval: 1m
    input_series:
      - {series: 'barge_no_room{instance="a"}', values: 0x4 1x5}
      - {series: 'barge_no_room{instance="b"}', values: 0x4 1x5}
    alert_rule_test:
      - eval_time: 4m
        alertname: BargeNoRoom
      - eval_time: 8m
        alertname: BargeNoRoom
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The chain refuses posts, because validators' disks are nearly full"}

  - name: damage is reported for an hour, or until it is repaired
    interval: 1m
    input_series:
      - {series: 'barge_damaged_reads_total{instance="a"}', values: 0x9 1x80}
      - {series: 'barge_repairs_pending{instance="b"}', values: 0x79 1x10}
      - {series: 'barge_repairs_unavailable{instance="c"}', values: 0x79 1x10}
    alert_rule_test:
      - {eval_time: 5m, alertname: BargeDiskDamaged}
      - eval_time: 15m
        alertname: BargeDiskDamaged
        exp_alerts:
          - exp_labels: {severity: warn, instance: a}
            exp_annotations: {summary: a found damaged blocks on its disk}
      - eval_time: 85m
        alertname: BargeDiskDamaged
        exp_alerts:
          - exp_labels: {severity: warn, instance: b}
            exp_annotations: {summary: b found damaged blocks on its disk}
          - exp_labels: {severity: warn, instance: c}
            exp_annotations: {summary: c found damaged blocks on its disk}

  - name: a proxy that is down or sees no block
    interval: 15s
    input_series:
      - {series: 'up{job="barge-proxy", instance="a"}', values: 1x8 0x20}
      - {series: 'barge_proxy_stalled_seconds{instance="b"}', values: 0x8 15+15x20}
    alert_rule_test:
      - {eval_time: 2m45s, alertname: BargeProxyDown}
      - {eval_time: 2m45s, alertname: BargeProxyStalled}
      - eval_time: 5m
        alertname: BargeProxyDown
        exp_alerts:
          - exp_labels: {severity: page, job: barge-proxy, instance: a}
            exp_annotations: {summary: The proxy a does not answer}
      - eval_time: 5m
        alertname: BargeProxyStalled
        exp_alerts:
          - exp_labels: {severity: page, instance: b}
            exp_annotations: {summary: No node shows the proxy b a new block}

  - name: an archive that fails, falls behind or is damaged, but not one that has just begun
    interval: 15s
    input_series:
      - {series: 'barge_proxy_archive_up{instance="a", namespace="acme"}', values: 1x16 0x24}
      - {series: 'barge_proxy_archive_missing_heights{instance="b", namespace="acme"}', values: 0x16 15+15x24}
      - {series: 'barge_proxy_archive_missing_heights{instance="c", namespace="acme"}', values: 0x2 900000-1000x38}
      - {series: 'barge_proxy_archive_damaged_total{instance="d", namespace="acme"}', values: 0x16 1x24}
    alert_rule_test:
      - {eval_time: 3m, alertname: BargeProxyArchiveFailing}
      - {eval_time: 3m, alertname: BargeProxyArchiveDamaged}
      - eval_time: 9m
        alertname: BargeProxyArchiveFailing
        exp_alerts:
          - exp_labels: {severity: page, instance: a, namespace: acme}
            exp_annotations: {summary: The proxy a is not archiving acme}
          - exp_labels: {severity: page, instance: b, namespace: acme}
            exp_annotations: {summary: The proxy b is not archiving acme}
      - eval_time: 9m
        alertname: BargeProxyArchiveDamaged
        exp_alerts:
          - exp_labels: {severity: warn, instance: d, namespace: acme}
            exp_annotations: {summary: The proxy d found damage in its archive of acme}
