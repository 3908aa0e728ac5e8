# go.mod allowed a Go whose TLS lets a follower freeze a node

- **Bug:** 24
- **State:** fixed
- **Found by:** an independent review of the peer network
- **Tests:** `TestNoModuleAllowsAGoWithKnownHolesInTLS`

**How it showed.** With the upstream fix taken out of Go, 32 bytes from a follower made a validator mute to every peer, and deaf to SIGTERM.

**Cause.** `go 1.26.0` let Go 1.26.0 and 1.26.1 build the node. In those, two key updates in one TLS record deadlock the connection (CVE-2026-32283), and one goroutine writes for all sessions.

**Fix.** Every module requires Go 1.26.8, and the README says so.

**Cost.** An older Go fetches that release, or refuses to build.
