# monitor.pem comes from `kvkeep credentials`. Without credentials, leave out `scheme` and `tls_config`.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: kvkeep-master
    scheme: https
    tls_config:
      server_name: master.kvkeep.invalid
      ca_file: /etc/prometheus/monitor.pem
      cert_file: /etc/prometheus/monitor.pem
      key_file: /etc/prometheus/monitor.pem
    static_configs:
      - targets: ["master1.example:7100", "master2.example:7100", "master3.example:7100"]

  - job_name: kvkeep-node
    scheme: https
    tls_config:
      server_name: node.kvkeep.invalid
      ca_file: /etc/prometheus/monitor.pem
      cert_file: /etc/prometheus/monitor.pem
      key_file: /etc/prometheus/monitor.pem
    static_configs:
      - targets: ["node1.example:7110"]

  # The /metrics of each vLLM, SGLang or LMCache server. Leave this out if you scrape them already.
  - job_name: engine
    static_configs:
      - targets: ["engine1.example:8000"]
