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
          files: ["**/internal/*/core/**", "**/pkg/charger/**", "!$test"]
          deny:
            - {pkg: net, desc: the core does no I/O}
            - {pkg: os, desc: the core does no I/O}
            - {pkg: log, desc: the core does no I/O}
            - {pkg: google.golang.org/grpc, desc: the core does no I/O}
        verifier-is-independent:
          files: ["**/internal/testbed/verify/**", "!$test"]
          deny:
            - {pkg: github.com/veltra-depots/ampgrant/internal/common/core, desc: the verifier shares no decisions with the product}
            - {pkg: github.com/veltra-depots/ampgrant/internal/controller/core, desc: the verifier shares no decisions with the product}
            - {pkg: github.com/veltra-depots/ampgrant/internal/gateway/core, desc: the verifier shares no decisions with the product}
            - {pkg: github.com/veltra-depots/ampgrant/internal/store/core, desc: the verifier shares no decisions with the product}
        audit-is-independent:
          files: ["**/test/audit/**", "!$test"]
          deny:
            - {pkg: github.com/veltra-depots/ampgrant/internal, desc: the audit shares no code with the product}
        roles-import-no-tools:
          files: ["**/internal/{api,store,controller,gateway,common}/**", "!$test"]
          deny:
            - {pkg: github.com/veltra-depots/ampgrant/internal/testbed, desc: a tool around the product}
          allow: [github.com/veltra-depots/ampgrant/internal/testbed/history]
          list-mode: lax
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/veltra-depots/ampgrant]
