# An example configuration for the cluster of docs/deployment.md. List every node:
# the rules take a controller that is not scraped for one that owns no depot.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: ampgrant
    static_configs:
      - targets: [store-1:7411, store-2:7411, store-3:7411, store-4:7411, store-5:7411]
      - targets: [controller-1:7421, controller-2:7421, controller-3:7421]
      - targets: [gateway-1:7431, gateway-2:7431, gateway-3:7431, gateway-4:7431, gateway-5:7431, gateway-6:7431]
      - targets: [api-1:7401, api-2:7401]
      - targets: [archiver:7441]
