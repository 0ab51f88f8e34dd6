# 640. Chained terms for live directories

The rules are in [chain.go](../internal/access/mount/kernelcache/chain.go).
