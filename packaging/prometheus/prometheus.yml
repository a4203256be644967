# An example, for the cluster that `gimbal local up` starts.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: gimbal-coordinators
    static_configs:
      - targets: ["127.0.0.1:7400"]

  # The coordinators know the servers. List every coordinator; a server is still scraped once.
  - job_name: gimbal-servers
    http_sd_configs:
      - url: http://127.0.0.1:7400/v1/targets
