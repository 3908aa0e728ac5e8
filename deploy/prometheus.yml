# The alerts and the dashboard expect one chain, in a job named barge, with every validator in it.

global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: barge-proxy
    static_configs:
      # Each proxy's --listen, such as 127.0.0.1:3100.
      - targets: []

  - job_name: barge
    static_configs:
      # Each node's api.listen. These are the nodes of `barge devnet`.
      - targets: [127.0.0.1:7001, 127.0.0.1:7005, 127.0.0.1:7009, 127.0.0.1:7013, 127.0.0.1:7017, 127.0.0.1:7021]
