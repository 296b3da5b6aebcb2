# For `promtool test rules`. Each case lists all the alerts that fire.
rule_files: [../../packaging/alerts.yml]
evaluation_interval: 30s
tests:
  - name: Silence is never taken for health
    promql_expr_test:
      - expr: sum by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="ConvoyNoEdge"}', value: 1}
          - {labels: '{alertname="ConvoyNoStreamServer"}', value: 1}
          - {labels: '{alertname="ConvoyShardWithoutQuorum"}', value: 1}
          - {labels: '{alertname="ConvoyDirectorNotOne"}', value: 1}

  - name: A healthy cluster is quiet, until starts slow down and shards fail
    interval: 1m
    input_series:
      - {series: 'convoy_ready{role="edge"}', values: 1x60}
      - {series: 'convoy_ready{role="stream"}', values: 1x60}
      - {series: convoy_elected, values: 1x60}
      - {series: 'convoy_shard{node="a"}', values: 1x60}
      - {series: 'convoy_shard{node="b"}', values: 1x60}
      - {series: 'convoy_shard{node="c"}', values: 2x20 stale}
      - {series: 'convoy_shard{node="d"}', values: 2x20 stale}
      - {series: 'convoy_shard{node="e"}', values: 3x60}
      - {series: 'convoy_shard{node="f"}', values: 3x60}
      - {series: 'convoy_shard{node="g"}', values: 4x60}
      - {series: 'convoy_voters{node="g"}', values: 5x60}
      - {series: 'convoy_serving{node="g"}', values: 1x60}
      - {series: 'convoy_shard{node="h"}', values: 4x60}
      - {series: 'convoy_voters{node="h"}', values: 5x60}
      - {series: 'convoy_serving{node="h"}', values: 1x60}
      - {series: 'convoy_shard{node="i"}', values: 4x60}
      - {series: 'convoy_voters{node="i"}', values: 5x60}
      - {series: 'convoy_serving{node="i"}', values: 1x20 0x40}
      - {series: 'convoy_shard{node="spare"}', values: 0x60}
      - {series: 'convoy_serving{node="a"}', values: 1x60}
      - {series: 'convoy_serving{node="b"}', values: 1x20 0x40}
      - {series: 'convoy_serving{node="c"}', values: 1x20 stale}
      - {series: 'convoy_serving{node="d"}', values: 1x20 stale}
      - {series: 'convoy_serving{node="e"}', values: 1x60}
      - {series: 'convoy_serving{node="f"}', values: 1x60}
      - {series: 'convoy_serving{node="spare"}', values: 0x60}
      - {series: convoy_first_frame_seconds_count, values: 0+100x60}
      - {series: 'convoy_first_frame_seconds_bucket{le="0.25"}', values: 0+100x20 2090+90x39}
      - {series: convoy_certificate_expiry_timestamp_seconds, values: 1211400x60}
      - {series: 'convoy_refused_for_total{short_of="link"}', values: 0x20 5+5x39}
      - {series: 'convoy_refused_tokens_total{reason="wrong_clock"}', values: 0x35 1x25}
      - {series: 'convoy_let_go_total{short_of="link"}', values: 0x60}
      - {series: 'convoy_slots{node="s1"}', values: 100x60}
      - {series: 'convoy_slots{node="s2"}', values: 100x60}
      - {series: convoy_used_slots, values: 70x20 90x40}
      - {series: convoy_viewers, values: 300x20 450x40}
      - {series: convoy_room, values: 1000x60}
      - {series: convoy_newcomer_level, values: 0.5x60}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 19m
        exp_samples: []
      - expr: sum by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="ConvoyShardWithoutQuorum", shard="1"}', value: 1}
          - {labels: '{alertname="ConvoyShardWithoutQuorum", shard="2"}', value: 1}
          - {labels: '{alertname="ConvoyShardWithoutQuorum", shard="4"}', value: 1}
          - {labels: '{alertname="ConvoySlowFirstFrames"}', value: 1}
          - {labels: '{alertname="ConvoyCertificateExpires"}', value: 1}
          - {labels: '{alertname="ConvoyClocksDiffer"}', value: 1}
          - {labels: '{alertname="ConvoyOutOfRoom"}', value: 1}
          - {labels: '{alertname="ConvoySlotsScarce"}', value: 1}
          - {labels: '{alertname="ConvoyEdgeNearlyFull"}', value: 1}

  - name: Nodes that are ready do not hide viewers who get nothing, or a proxy that fails
    interval: 30s
    input_series:
      - {series: 'convoy_ready{role="edge"}', values: 1x60}
      - {series: 'convoy_ready{role="stream"}', values: 1x60}
      - {series: convoy_elected, values: 1x60}
      - {series: convoy_unfed_total, values: 0x10 500x30 600+100x18}
      - {series: convoy_reached_through_proxy, values: 1x40 0x19}
      # A room of 0 has not been measured yet.
      - {series: convoy_viewers, values: 500x60}
      - {series: convoy_room, values: 0x60}
      - {series: convoy_newcomer_level, values: 1x60}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing", alertname!="ConvoyShardWithoutQuorum"}[19m])
        eval_time: 19m
        exp_samples: []
      - expr: sum by (alertname) (ALERTS{alertstate="firing", alertname!="ConvoyShardWithoutQuorum"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="ConvoyViewersGetNothing"}', value: 1}
          - {labels: '{alertname="ConvoyProxyFails"}', value: 1}

  - name: A shard that is still growing needs two of its old replicas
    interval: 1m
    input_series:
      - {series: 'convoy_shard{node="a"}', values: 1x60}
      - {series: 'convoy_voters{node="a"}', values: 5x60}
      - {series: 'convoy_newcomer{node="a"}', values: 0x60}
      - {series: 'convoy_serving{node="a"}', values: 1x60}
      - {series: 'convoy_shard{node="b"}', values: 1x60}
      - {series: 'convoy_voters{node="b"}', values: 5x60}
      - {series: 'convoy_newcomer{node="b"}', values: 0x60}
      - {series: 'convoy_serving{node="b"}', values: 1x20 0x40}
      - {series: 'convoy_shard{node="c"}', values: 1x60}
      - {series: 'convoy_voters{node="c"}', values: 5x60}
      - {series: 'convoy_newcomer{node="c"}', values: 1x60}
      - {series: 'convoy_serving{node="c"}', values: 1x60}
      - {series: 'convoy_shard{node="d"}', values: 1x60}
      - {series: 'convoy_voters{node="d"}', values: 5x60}
      - {series: 'convoy_newcomer{node="d"}', values: 1x60}
      - {series: 'convoy_serving{node="d"}', values: 1x60}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertname="ConvoyShardWithoutQuorum"}[19m])
        eval_time: 19m
        exp_samples: []
      - expr: sum by (shard) (ALERTS{alertstate="firing", alertname="ConvoyShardWithoutQuorum"})
        eval_time: 25m
        exp_samples:
          - {labels: '{shard="1"}', value: 1}

  - name: A shard that the store no longer has is not missed
    interval: 1m
    input_series:
      - {series: 'convoy_shard{node="a"}', values: 1x20}
      - {series: 'convoy_shard{node="b"}', values: 1x20}
      - {series: 'convoy_shard{node="retired"}', values: 2x9 stale}
      - {series: 'convoy_serving{node="a"}', values: 1x20}
      - {series: 'convoy_serving{node="b"}', values: 1x20}
      - {series: 'convoy_shards{node="a"}', values: 2x9 1x10}
    promql_expr_test:
      - expr: sum by (shard) (ALERTS{alertname="ConvoyShardWithoutQuorum"})
        eval_time: 9m
        exp_samples: [{labels: '{shard="2"}', value: 1}]
      - expr: ALERTS{alertname="ConvoyShardWithoutQuorum"}
        eval_time: 11m
        exp_samples: []

  - name: A shard that nobody remembers is missed, and so is a proxy that has never answered
    interval: 1m
    input_series:
      - {series: 'convoy_shard{node="a"}', values: 1x10}
      - {series: 'convoy_shard{node="b"}', values: 1x10}
      - {series: 'convoy_serving{node="a"}', values: 1x10}
      - {series: 'convoy_serving{node="b"}', values: 1x10}
      - {series: 'convoy_shards{node="a"}', values: 2x10}
      - {series: convoy_proxy_unwatched, values: 1x10}
    promql_expr_test:
      - expr: sum by (alertname) (ALERTS{alertstate="firing", alertname=~"Convoy(Shard|Proxy).*"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="ConvoyShardWithoutQuorum"}', value: 1}
          - {labels: '{alertname="ConvoyProxyUnwatched"}', value: 1}

  - name: A backup is missed after a day, whichever director knew of the last
    interval: 1m
    input_series:
      - {series: 'convoy_last_backup_timestamp_seconds{node="a"}', values: 0x1800}
      - {series: 'convoy_last_backup_timestamp_seconds{node="b"}', values: 7200x1800}
    promql_expr_test:
      - expr: count(ALERTS{alertname="ConvoyBackupOld"})
        eval_time: 27h
        exp_samples: []
      - expr: count(ALERTS{alertname="ConvoyBackupOld", alertstate="firing"})
        eval_time: 29h
        exp_samples: [{labels: '{}', value: 1}]

  - name: A zone whose loss would not be survived is named, and a replica's restart is not
    interval: 1m
    input_series:
      - {series: 'convoy_zone_shortfall{lost_zone="north", short_of="slots"}', values: 0x10 40x20}
      - {series: 'convoy_zone_shortfall{lost_zone="south", short_of="store"}', values: 0x17 1x3 0x9}
      - {series: 'convoy_zone_loss_load{lost_zone="north", short_of="edges"}', values: 0.85x30}
      - {series: 'convoy_zone_loss_load{lost_zone="north", short_of="slots"}', values: 0.75x10 1.1x20}
    promql_expr_test:
      - expr: sum by (short_of) (ALERTS{alertname="ConvoyZonesNearlyFull", alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: '{short_of="edges"}', value: 1}]
      - expr: sum by (lost_zone, short_of) (ALERTS{alertname="ConvoyZoneLossNotCovered", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{lost_zone="north", short_of="slots"}', value: 1}]

  - name: A sick node is named, and an edge is not blamed for frames that came late
    interval: 1m
    input_series:
      - {series: 'convoy_sick{node="director-1", sick_node="stream-2", cause="stalls"}', values: 1x10}
      - {series: 'convoy_frames_sent_total{node="starved"}', values: 0+1000x10}
      - {series: 'convoy_late_frames_total{node="starved"}', values: 0+100x10}
      - {series: 'convoy_starved_frames_total{node="starved"}', values: 0+100x10}
      - {series: 'convoy_frames_sent_total{node="slow"}', values: 0+1000x10}
      - {series: 'convoy_late_frames_total{node="slow"}', values: 0+100x10}
      - {series: 'convoy_starved_frames_total{node="slow"}', values: 0x10}
      - {series: convoy_fed_viewers, values: 1000x10}
      - {series: convoy_held_up_viewers, values: 40x5 60x5}
    promql_expr_test:
      - expr: sum by (sick_node, cause) (ALERTS{alertname="ConvoyNodeSick", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{sick_node="stream-2", cause="stalls"}', value: 1}]
      - expr: sum by (node) (ALERTS{alertname="ConvoyLateFrames", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{node="slow"}', value: 1}]
      - expr: count(ALERTS{alertname="ConvoyViewersLoseTheRate"})
        eval_time: 5m
        exp_samples: []
      - expr: count(ALERTS{alertname="ConvoyViewersLoseTheRate", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{}', value: 1}]

  - name: A dead member of etcd is noticed, and its restart is not
    interval: 1m
    input_series:
      - {series: convoy_silent_etcd_members, values: 0 1 0x3 1x5}
    promql_expr_test:
      - expr: count(ALERTS{alertname="ConvoyEtcdMemberSilent", alertstate="firing"})
        eval_time: 3m
        exp_samples: []
      - expr: count(ALERTS{alertname="ConvoyEtcdMemberSilent", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{}', value: 1}]
