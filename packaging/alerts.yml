# Prometheus's alert rules for Convoy. They expect the scrape job to be named "convoy".
# A "page" harms students now. A "ticket" can wait for working hours.
groups:
  - name: convoy
    rules:
      - alert: ConvoyNoEdge
        expr: absent(convoy_ready{role="edge"} == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No edge reports that it is ready, so nobody can start a lecture.
      - alert: ConvoyNoStreamServer
        expr: absent(convoy_ready{role="stream"} == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No stream server reports that it is ready, so nobody can start a lecture.
      - alert: ConvoyShardWithoutQuorum
        # A dead replica reports nothing, so its shard's number is remembered for a day, if the store
        # still has that shard. The last clause notices one that has been silent for longer.
        expr: >-
          absent(convoy_serving == 1)
          or count_values("shard", convoy_shard > 0 and convoy_serving == 1 unless convoy_newcomer == 1) < 2
          or count_values("shard", convoy_shard and convoy_serving == 1 and convoy_voters == 5) < 3
          or (count_values("shard", last_over_time(convoy_shard[1d]) > 0
                unless last_over_time(convoy_shard[1d]) > scalar(max(convoy_shards and convoy_serving == 1)))
              unless count_values("shard", convoy_shard and convoy_serving == 1))
          or on () count(count_values("shard", convoy_shard > 0 and convoy_serving == 1))
              < max(convoy_shards and convoy_serving == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No majority of a shard's replicas serves, so places are not saved. Start them.
      - alert: ConvoyPositionsUnsaved
        expr: rate(convoy_unsaved_total[2m]) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} cannot save places. Check its way to the store."
      - alert: ConvoyRefusals
        expr: sum(rate(convoy_refused_total{role="edge"}[2m])) > 0.01 * sum(rate(convoy_admitted_total[2m]))
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Over 1% of plays are refused. The dashboard says why.
      - alert: ConvoyViewersGetNothing
        # One failure's burst has left the window before this fires.
        expr: sum(rate(convoy_unfed_total[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Viewers whose lecture has stopped are not getting it back. The dashboard says why.
      - alert: ConvoyProxyFails
        expr: convoy_reached_through_proxy == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} cannot be reached through the proxy. Check the proxy, and that it lists this edge."
      - alert: ConvoyProxyUnwatched
        expr: convoy_proxy_unwatched == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The proxy has never answered {{ $labels.node }}. Check that it runs, and that this edge can reach proxy.url."
      - alert: ConvoyOutOfRoom
        expr: sum by (short_of) (rate(convoy_refused_for_total[2m]) + rate(convoy_let_go_total[2m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Viewers are refused or let go. What has run out: {{ $labels.short_of }}."
      - alert: ConvoySlowFirstFrames
        expr: >-
          sum(rate(convoy_first_frame_seconds_bucket{le="0.25"}[5m]))
          < 0.99 * sum(rate(convoy_first_frame_seconds_count[5m]))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Over 1% of first frames take the cluster more than half of the promised 500 ms.
      - alert: ConvoyLateFrames
        # Frames that came late from a stream server are not the edge's fault.
        expr: >-
          (rate(convoy_late_frames_total[2m]) - rate(convoy_starved_frames_total[2m])
            or rate(convoy_late_frames_total[2m]))
          > 0.001 * rate(convoy_frames_sent_total[2m])
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} sends frames late, so the rate promise is at risk. Add edges."
      - alert: ConvoyViewersLoseTheRate
        expr: sum(convoy_held_up_viewers) > 0.05 * sum(convoy_fed_viewers) and sum(convoy_held_up_viewers) >= 20
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Over 5% of the viewers get their frames too late. If no node is sick, check the network.
      - alert: ConvoyNodeSick
        expr: max by (sick_node, cause) (convoy_sick) == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.sick_node }} is sick ({{ $labels.cause }}). Check its machine."
      - alert: ConvoyCertificateExpires
        expr: convoy_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.node }} has under 14 days left. Renew it."
      - alert: ConvoyTokensRefused
        expr: sum by (reason) (increase(convoy_refused_tokens_total{reason!~"missing|expired"}[10m])) > 20
        labels: {severity: ticket}
        annotations:
          summary: "Many tokens are refused as {{ $labels.reason }}. The edges' logs say more."
      - alert: ConvoyClocksDiffer
        expr: increase(convoy_refused_tokens_total{reason=~"wrong_clock|not_yet_valid"}[10m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} refuses students, as its clock and the course platform's differ. Set both."
      - alert: ConvoyPlatformKeysUnreadable
        expr: convoy_platform_answers == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} cannot fetch the course platform's keys. Its log says why."
      - alert: ConvoyNodeUnreachable
        expr: up{job="convoy"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} gives no metrics. It is down, or the token has expired."
      - alert: ConvoyNodeNotReady
        expr: convoy_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} does not serve. Its /readyz says why."
      - alert: ConvoyDirectorNotOne
        expr: (sum(convoy_elected) or vector(0)) != 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: The number of elected directors is not one. Check etcd and the directors.
      - alert: ConvoyEtcdMemberSilent
        expr: max(convoy_silent_etcd_members) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: A member of etcd does not answer. `convoy status` names it.
      - alert: ConvoySlotsScarce
        expr: sum(convoy_used_slots) > 0.8 * (sum(convoy_slots) - max(convoy_slots) > 0 or sum(convoy_slots))
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Over 80% of the stream slots are in use, not counting one server's in reserve. Add stream servers.
      - alert: ConvoyEdgeNearlyFull
        expr: convoy_viewers > 0.8 * (convoy_room > 0) * convoy_newcomer_level
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has filled over 80% of its room for newcomers. Add edges."
      - alert: ConvoyZoneLossNotCovered
        expr: max by (lost_zone, short_of) (convoy_zone_shortfall) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Without zone {{ $labels.lost_zone }}, the cluster would be short of {{ $labels.short_of }}. `convoy status` says by how much."
      - alert: ConvoyZonesNearlyFull
        expr: max by (short_of) (convoy_zone_loss_load) > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Over 80% of the room is in use, not counting the largest zone's in reserve. Add {{ $labels.short_of }}."
      - alert: ConvoyLectureDamaged
        expr: increase(convoy_failed_reads_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} cannot read a lecture. Its log names the file."
      - alert: ConvoyLibraryUnreadable
        expr: count(convoy_library_readable == 0) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} stream servers cannot read the media folder or the bucket. Their logs say why."
      - alert: ConvoyConversionsFail
        expr: increase(convoy_failed_conversions_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} could not convert a teacher's upload. Its log says why."
      - alert: ConvoyStudioUnreached
        expr: convoy_studio_unreached > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "No studio takes the notes on viewings from {{ $labels.node }}. Its log says why."
      - alert: ConvoyStoreDiskFails
        expr: increase(convoy_disk_errors_total[1h]) > 0 or increase(convoy_salvages_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.node }} has failed or damaged data. Check it."
      - alert: ConvoyBackupOld
        expr: time() - max(convoy_last_backup_timestamp_seconds) > 26 * 3600
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The positions have had no backup for over a day. Check convoy-backup.timer and its service.
