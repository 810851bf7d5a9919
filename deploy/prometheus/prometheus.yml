# Each organisation scrapes its own nodes. targets.json lists their metrics_address values:
#   [{"targets": ["10.0.0.5:7001", "10.0.0.6:7001"]}]
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - rules.yml

scrape_configs:
  - job_name: twinfer
    file_sd_configs:
      - files: [targets.json]
