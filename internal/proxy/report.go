package proxy

import (
	"context"
	"time"

	"github.com/barge-chain/barge/internal/proxy/archive"
)

// report compares an archive's own with the chain. That shows whatever holds it up, also what it cannot notice, such as a disk that hangs.
type report struct {
	archive.Report
	Behind uint64 `json:"behind"` // how many heights above its last it should have by now
}

func (p *Proxy) reportOn(a *archive.Archive) report {
	r := a.Report()
	return report{r, max(p.watch.due(), a.Due(p.watch.isMoving()), r.Through) - r.Through}
}

func (r report) missing() uint64 {
	heights := r.Behind
	for _, gap := range r.Gaps {
		heights += gap.Len()
	}
	return heights
}

// warnOfLag logs each archive that is behind, until ctx ends.
func (p *Proxy) warnOfLag(ctx context.Context) {
	for tick := time.Tick(dueAfter); ; {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		for ns, a := range p.archives {
			if r := p.reportOn(a); r.Behind > 0 {
				p.cfg.Logger.Warn("the archive has fallen behind the chain", "namespace", ns, "through", r.Through, "behind", r.Behind)
			}
		}
	}
}
