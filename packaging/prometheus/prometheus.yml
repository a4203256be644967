# An example, for the cluster that `gimbal local up` starts.
# For one with a token and TLS, take away each "#: ", and make the URL https.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: gimbal-coordinators
    #: scheme: https
    #: tls_config: {ca_file: /etc/prometheus/gimbal/ca.pem}
    #: authorization: {type: Bearer, credentials_file: /etc/prometheus/gimbal/token}
    static_configs:
      - targets: ["127.0.0.1:7400"]

  # The coordinators know the servers. List every coordinator; a server is still scraped once.
  - job_name: gimbal-servers
    #: scheme: https
    #: tls_config: {ca_file: /etc/prometheus/gimbal/ca.pem}
    #: authorization: {type: Bearer, credentials_file: /etc/prometheus/gimbal/token}
    http_sd_configs:
      - url: http://127.0.0.1:7400/v1/targets
        #: tls_config: {ca_file: /etc/prometheus/gimbal/ca.pem}
        #: authorization: {type: Bearer, credentials_file: /etc/prometheus/gimbal/token}

  # The coordinators know no proxies. List each by its --port + 1.
  - job_name: gimbal-proxies
    static_configs:
      - targets: []
