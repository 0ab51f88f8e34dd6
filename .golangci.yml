# .ci/lint runs this on the lines that are newer than the check.
version: "2"
run:
  allow-parallel-runners: true
  build-tags: [manual]
linters:
  default: standard # errcheck, govet, ineffassign, staticcheck and unused
  enable: [exhaustive]
  settings:
    exhaustive:
      default-signifies-exhaustive: true
    staticcheck:
      checks: [all, -ST1000, -ST1003, -ST1016, -ST1020, -ST1021, -ST1022, -QF*]
  exclusions:
    presets: [std-error-handling]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
