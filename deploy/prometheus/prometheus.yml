# The alerts and the dashboard expect one job for each cluster, with a name that begins with "millrace".
rule_files: [alerts.yml]

global:
  scrape_interval: 15s
  evaluation_interval: 15s

scrape_configs:
  - job_name: millrace
    scheme: https
    tls_config: {ca_file: ca.crt}
    # Create this token with `millrace token prometheus --role monitor`.
    authorization: {credentials_file: token}
    static_configs:
      - targets: ["kestrel-1:8080", "kestrel-2:8080", "kestrel-3:8080"]
