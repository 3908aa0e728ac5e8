package pool

import (
	"github.com/barge-chain/barge/internal/protocol/posts/order"
)

// Inherit takes over the rations of the pool that this node had under the last charter, perhaps with another key.
// An account's pace would otherwise be judged by the few blocks after the boundary alone, in which its posts are still finding the new validators.
func (p *Pool) Inherit(last *Pool) {
	p.room.rations = last.room.rations
	if was, is := (order.Account{Author: last.room.self}), (order.Account{Author: p.room.self}); was != is {
		for _, service := range []*order.Service[order.Account]{&p.room.rations.served, &p.room.rations.waited} {
			service.Add(is, int(service.Of(was)))
		}
	}
}
