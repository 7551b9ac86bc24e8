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
    misspell:
      ignore-rules: [mosquitto]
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
        api-imports:
          files: ["**/internal/api/**", "!$test"]
          list-mode: lax
          deny:
            - {pkg: github.com/veltra-depots/ampgrant/internal, desc: a role imports only common and the clients of other roles}
          allow:
            - github.com/veltra-depots/ampgrant/internal/common
            - github.com/veltra-depots/ampgrant/internal/api
            - github.com/veltra-depots/ampgrant/internal/store/storeclient
            - github.com/veltra-depots/ampgrant/internal/store/recordclient
        controller-imports:
          files: ["**/internal/controller/**", "!$test"]
          list-mode: lax
          deny:
            - {pkg: github.com/veltra-depots/ampgrant/internal, desc: a role imports only common and the clients of other roles}
          allow:
            - github.com/veltra-depots/ampgrant/internal/common
            - github.com/veltra-depots/ampgrant/internal/controller
            - github.com/veltra-depots/ampgrant/internal/store/storeclient
            - github.com/veltra-depots/ampgrant/internal/store/recordclient
        gateway-imports:
          files: ["**/internal/gateway/**", "!$test"]
          list-mode: lax
          deny:
            - {pkg: github.com/veltra-depots/ampgrant/internal, desc: a role imports only common and the clients of other roles}
          allow:
            - github.com/veltra-depots/ampgrant/internal/common
            - github.com/veltra-depots/ampgrant/internal/gateway
            - github.com/veltra-depots/ampgrant/internal/store/storeclient
            - github.com/veltra-depots/ampgrant/internal/store/recordclient
        store-imports:
          files: ["**/internal/store/**", "!$test"]
          list-mode: lax
          deny:
            - {pkg: github.com/veltra-depots/ampgrant/internal, desc: a role imports only common and the clients of other roles}
          allow:
            - github.com/veltra-depots/ampgrant/internal/common
            - github.com/veltra-depots/ampgrant/internal/store
        common-imports:
          files: ["**/internal/common/**", "!$test"]
          list-mode: lax
          deny:
            - {pkg: github.com/veltra-depots/ampgrant/internal, desc: common imports no role}
          allow:
            - github.com/veltra-depots/ampgrant/internal/common
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/veltra-depots/ampgrant]
