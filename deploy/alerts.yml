# Prometheus alerting rules for one cluster, whose nodes are scraped as the job "shoal".
# docs/operations.md says what to do about each.
groups:
  - name: shoal
    rules:
      - alert: ShoalDashboardsSlow
        expr: |
          histogram_quantile(0.99,
            sum by (le) (rate(shoal_query_duration_seconds_bucket{class="dashboard"}[2m]))) > 3
        annotations:
          summary: Dashboard p99 is above 3 s.
      - alert: ShoalOverloaded
        expr: |
          sum by (class) (rate(shoal_queries_total{state="refused"}[2m]))
            / sum by (class) (rate(shoal_queries_total[2m])) > 0.01
        annotations:
          summary: Over 1% of {{ $labels.class }} queries are refused as busy.
      - alert: ShoalDashboardsFailing
        expr: |
          sum(rate(shoal_queries_total{class="dashboard", state=~"failed|rejected|abandoned"}[2m]))
            / sum(rate(shoal_queries_total{class="dashboard"}[2m])) > 0.01
        annotations:
          summary: Over 1% of dashboard queries get an error.
      - alert: ShoalServiceUnavailable
        expr: sum(rate(shoal_queries_rejected_total{sqlstate="58030"}[2m])) > 0
        annotations:
          summary: Clients get errors because the catalog or the object store does not answer.
      - alert: ShoalAccessDenied
        expr: sum(increase(shoal_queries_rejected_total{sqlstate="42501"}[5m])) > 10
        annotations:
          summary: Access is denied repeatedly, to a user or to Shoal.
      - alert: ShoalNodesNotReady
        expr: (sum(shoal_node_ready) or vector(0)) < 0.9 * count(up{job="shoal"})
        for: 2m
        annotations:
          summary: Over 10% of the nodes are down, slow, draining or cut off from a store that serves the others.
      - alert: ShoalMembershipSplit
        expr: min(shoal_cluster_members) < count(shoal_cluster_members)
        for: 2m
        annotations:
          summary: Nodes disagree on who the members are.
      - alert: ShoalConfigReloadFailed
        expr: shoal_config_reload_failed == 1
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} still uses its previous users and certificate."
