package registryfile

import (
	"fmt"

	"github.com/barge-chain/barge/chain"
)

// Diff lists what differs between two registries, one line for each thing. A line
// begins with + for what is added, with - for what is removed and with ~ for what is changed.
func Diff(before, after *chain.Registry) (lines []string) {
	note := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	for _, old := range before.Namespaces {
		if _, kept := after.Lookup(old.Name); !kept {
			note("- %s: share %s", old.Name, old.Share)
		}
	}
	for _, n := range after.Namespaces {
		old, existed := before.Lookup(n.Name)
		if !existed {
			note("+ %s: share %s", n.Name, n.Share)
		} else if old.Share != n.Share {
			note("~ %s: share %s, was %s", n.Name, n.Share, old.Share)
		}
		for _, key := range old.Writers {
			if !n.HasWriter(key) {
				note("- %s: writer %s", n.Name, key.Printed())
			}
		}
		for _, key := range n.Writers {
			if !old.HasWriter(key) {
				note("+ %s: writer %s", n.Name, key.Printed())
			}
		}
	}
	for _, name := range after.Ordered {
		if !before.IsOrdered(name) {
			note("+ %s: ordered, for good", name)
		}
	}
	if before.Commons != after.Commons {
		note("~ (commons): %s, was %s", after.Commons, before.Commons)
	}
	for _, key := range after.Revoked {
		if !before.IsRevoked(key) {
			note("+ (revoked): %s", key.Printed())
		}
	}
	return lines
}
