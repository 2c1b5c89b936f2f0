version: "2"

run:
  timeout: 10m
  build-tags: [upgrade, mobile]

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - asasalint
    - bidichk
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - forbidigo
    - gocheckcompilerdirectives
    - gocritic
    - makezero
    - misspell
    - nilnesserr
    - nolintlint
    - reassign
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      # One rule per layer of docs/architecture.md: only that layer and those above it may import it.
      rules:
        tools:
          files: ["${config-path}/{*.go,internal/**}", "!$test", "!${config-path}/internal/{cli,demo,cluster,client}/**"]
          deny:
            - pkg: github.com/portmere/coppice/internal/cli
            - pkg: github.com/portmere/coppice/internal/demo
            - pkg: github.com/portmere/coppice/internal/cluster
            - pkg: github.com/portmere/coppice/internal/client
        server:
          files: ["${config-path}/{*.go,internal/**}", "!$test", "!${config-path}/internal/{cli,demo,cluster,client,server,httpapi,shardrouter,console,config}/**"]
          deny:
            - pkg: github.com/portmere/coppice/internal/server
            - pkg: github.com/portmere/coppice/internal/httpapi
            - pkg: github.com/portmere/coppice/internal/shardrouter
            - pkg: github.com/portmere/coppice/internal/console
            - pkg: github.com/portmere/coppice/internal/config
        node:
          files: ["${config-path}/internal/**", "!$test", "!${config-path}/internal/{cli,demo,cluster,client,server,httpapi,shardrouter,console,config,node}/**"]
          deny:
            - pkg: github.com/portmere/coppice/internal/node
        sync:
          files: ["${config-path}/internal/**", "!$test", "!${config-path}/internal/{cli,demo,cluster,client,server,httpapi,shardrouter,console,config,node,replicate,couchclient,auth,edit,query}/**"]
          deny:
            - pkg: github.com/portmere/coppice/internal/replicate
            - pkg: github.com/portmere/coppice/internal/couchclient
            - pkg: github.com/portmere/coppice/internal/auth
            - pkg: github.com/portmere/coppice/internal/edit
            - pkg: github.com/portmere/coppice/internal/query
        store:
          files: ["${config-path}/internal/**", "!$test", "!${config-path}/internal/{cli,demo,cluster,client,server,httpapi,shardrouter,console,config,node,replicate,couchclient,auth,edit,query,store}/**"]
          deny:
            - pkg: github.com/portmere/coppice/internal/store
        storage-internals:
          files: ["${config-path}/{*.go,internal/**}", "!$test", "!${config-path}/internal/store/**"]
          deny:
            - pkg: github.com/portmere/coppice/internal/store/
        store-parts:
          # Package store calls them, and passes in an interface.
          list-mode: lax
          files: ["${config-path}/internal/store/{backup,queries,repair}/*.go", "!$test"]
          allow:
            - github.com/portmere/coppice/internal/store/kv
            - github.com/portmere/coppice/internal/store/layout
          deny:
            - pkg: github.com/portmere/coppice/internal/store
        layout:
          files: ["${config-path}/internal/store/layout/*.go", "!$test"]
          deny:
            - pkg: github.com/portmere/coppice/internal/store$
            - pkg: os
            - pkg: time
        kv:
          files: ["${config-path}/internal/store/kv/*.go", "!$test"]
          deny:
            - pkg: github.com/portmere/coppice/internal/store
            - pkg: github.com/portmere/coppice/internal/revtree
        pebble:
          # Other packages use only its file system interface.
          list-mode: lax
          files: ["${config-path}/{*.go,internal/**}", "!$test", "!${config-path}/internal/{store/kv,integrity}/**"]
          allow:
            - github.com/cockroachdb/pebble/v2/vfs
          deny:
            - pkg: github.com/cockroachdb/pebble
        sync-internals:
          files: ["${config-path}/internal/replicate/{transport,scheduler}/*.go", "!$test"]
          deny:
            - pkg: github.com/portmere/coppice/internal/replicate$
            - pkg: github.com/portmere/coppice/internal/store
        node-parts:
          files: ["${config-path}/internal/node/*/*.go", "!$test"]
          deny:
            - pkg: github.com/portmere/coppice/internal/node$
        top:
          files: ["${config-path}/{*.go,internal/**}", "!$test"]
          deny:
            - pkg: github.com/portmere/coppice$
            - pkg: github.com/portmere/coppice/bench
            - pkg: github.com/portmere/coppice/test
        statement:
          files: ["${config-path}/internal/auth/{statement,groups}/*.go", "!$test"]
          deny:
            - pkg: github.com/portmere/coppice
            - pkg: net
            - pkg: os
            - pkg: time
        revtree:
          list-mode: lax
          files: ["${config-path}/internal/{revtree,binread}/*.go", "!$test"]
          allow:
            - github.com/portmere/coppice/internal/binread
            - github.com/portmere/coppice/internal/routing
          deny:
            - pkg: github.com/portmere/coppice
            - pkg: github.com/cockroachdb/pebble
            - pkg: net
            - pkg: os
            - pkg: time
        field-merge:
          list-mode: lax
          files: ["${config-path}/internal/{fieldmerge,revhistory}/*.go", "!$test"]
          deny:
            - pkg: net
            - pkg: os
            - pkg: time
        shard:
          list-mode: strict
          files: ["${config-path}/internal/shard/*.go", "!$test"]
          allow: [cmp, errors, fmt, maps, slices, strconv, strings, github.com/zeebo/xxh3]
        feed-position:
          list-mode: strict
          files: ["${config-path}/internal/feedposition/*.go", "!$test"]
          allow: [encoding/binary, errors, fmt, math, regexp, slices, strconv, strings, sync, github.com/portmere/coppice/internal/binread, github.com/portmere/coppice/internal/protocol]
        gateway:
          list-mode: strict
          files: ["${config-path}/internal/node/gateway/*.go", "!$test"]
          allow: [cmp, fmt, slices, github.com/portmere/coppice/internal/node/readiness, github.com/portmere/coppice/internal/protocol]
        legacy:
          list-mode: strict
          files: ["${config-path}/internal/legacy/*.go", "!$test"]
          allow: [iter, slices, strconv, strings, github.com/portmere/coppice/internal/revtree, github.com/portmere/coppice/internal/routing]
        routing:
          list-mode: lax
          files: ["${config-path}/internal/routing/*.go", "!$test"]
          allow:
            - github.com/portmere/coppice/internal/binread
          deny:
            - pkg: github.com/portmere/coppice
            - pkg: github.com/cockroachdb/pebble
            - pkg: net
            - pkg: os
            - pkg: time
    forbidigo:
      forbid:
        - pattern: ^synctest\.Test$
          msg: use bubbletest.Run, because the race detector crashes in a bubble on several processors
    govet:
      enable: [nilness, unusedwrite]
    errcheck:
      exclude-functions:
        # A failed response write means that the client is gone.
        - (net/http.ResponseWriter).Write
    gocritic:
      disabled-checks: [ifElseChain]
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-keys-type
        - name: dot-imports
        - name: error-naming
        - name: error-return
        - name: errorf
        - name: increment-decrement
        - name: indent-error-flow
        - name: package-comments
        - name: range
        - name: receiver-naming
        - name: superfluous-else
        - name: time-naming
        - name: unreachable-code
        - name: var-declaration
  exclusions:
    presets:
      - std-error-handling # Close, Flush, os.Remove and fmt.Fprint
    paths:
      - node_modules

formatters:
  enable: [gofmt]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
