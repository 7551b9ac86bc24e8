version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - gocritic
    - intrange
    - misspell
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
  settings:
    depguard:
      rules:
        core-has-no-io:
          files: ["**/internal/core/**", "**/pkg/charger/**", "!$test"]
          deny:
            - {pkg: net, desc: the core does no I/O}
            - {pkg: os, desc: the core does no I/O}
            - {pkg: log, desc: the core does no I/O}
            - {pkg: google.golang.org/grpc, desc: the core does no I/O}
        verifier-is-independent:
          files: ["**/internal/verify/**", "!$test"]
          deny:
            - {pkg: github.com/veltra-depots/ampgrant/internal/core, desc: the verifier shares no code with the controller}
        audit-is-independent:
          files: ["**/test/audit/**", "!$test"]
          deny:
            - {pkg: github.com/veltra-depots/ampgrant/internal, desc: the audit shares no code with the product}
        roles-import-no-tools:
          files: ["**/internal/{api,store,controller,gateway,core}/**", "!$test"]
          deny:
            - {pkg: github.com/veltra-depots/ampgrant/internal/bench, desc: a tool around the product}
            - {pkg: github.com/veltra-depots/ampgrant/internal/chaos, desc: a tool around the product}
            - {pkg: github.com/veltra-depots/ampgrant/internal/localcluster, desc: a tool around the product}
            - {pkg: github.com/veltra-depots/ampgrant/internal/sim, desc: a tool around the product}
            - {pkg: github.com/veltra-depots/ampgrant/internal/verify, desc: a tool around the product}
            - {pkg: github.com/veltra-depots/ampgrant/internal/workload, desc: a tool around the product}
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/veltra-depots/ampgrant]
