package queue

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
)

// cursorAfter returns where the ordered namespaces stand once a turn's parent and its own blobs are committed, or nil if that is not known.
func cursorAfter(w World, t Turn) *chain.Cursor {
	cursor := w.Cursor()
	for i := 0; i < len(t.Taken) && cursor != nil; i++ {
		cursor.Take(t.Taken[i])
	}
	return cursor
}

// withoutGaps leaves out the records that do not follow from the others, and the openings that are not ready. Those take no token and no room.
func (p *candidates) withoutGaps(posts []*order.Post) []*order.Post {
	var records []chain.BlobRef
	for _, post := range posts {
		if post.Refs[0].IsRecord() {
			records = append(records, post.Refs[0])
		}
	}
	var end *chain.Cursor
	if len(records) > 0 {
		slices.SortFunc(records, order.InLog)
		end = p.cursor.Clone()
		for _, ref := range records {
			end.Take(ref)
		}
	}
	return slices.DeleteFunc(posts, func(post *order.Post) bool {
		ref := post.Refs[0]
		if ref.IsRecord() {
			return ref.Epoch != end.At(ref.Namespace).Epoch || ref.Number > end.At(ref.Namespace).Last
		}
		return !isReady(p.cursor, post)
	})
}

// heldRecords returns those of some posts that are records, are here and have not been picked. They may follow a manifest that has just got its pieces.
func (p *candidates) heldRecords(posts []*order.Post) []*order.Post {
	return slices.DeleteFunc(slices.Clone(posts), func(post *order.Post) bool {
		return !post.Refs[0].IsRecord() || p.taken.Overlaps(post.Refs) || !p.holds(post.Refs)
	})
}

// isReady reports whether a post may come next where a cursor stands.
func isReady(cursor *chain.Cursor, post *order.Post) bool {
	ready, _ := cursor.Judge(post.Refs[0])
	return ready
}

// inLogOrder moves each record that stands before its predecessor to just behind that.
func inLogOrder(arranged []*order.Post) []*order.Post {
	var logs map[chain.Namespace][]*order.Post
	for _, post := range arranged {
		if ref := &post.Refs[0]; ref.IsRecord() {
			if logs == nil {
				logs = map[chain.Namespace][]*order.Post{}
			}
			logs[ref.Namespace] = append(logs[ref.Namespace], post)
		}
	}
	if logs == nil {
		return arranged
	}
	for _, log := range logs {
		slices.SortStableFunc(log, func(a, b *order.Post) int { return order.InLog(a.Refs[0], b.Refs[0]) })
	}
	sorted, isDue := make([]*order.Post, 0, len(arranged)), map[*order.Post]bool{}
	for _, post := range arranged {
		if !post.Refs[0].IsRecord() {
			sorted = append(sorted, post)
			continue
		}
		ns := post.Refs[0].Namespace
		for isDue[post] = true; len(logs[ns]) > 0 && isDue[logs[ns][0]]; {
			sorted, logs[ns] = append(sorted, logs[ns][0]), logs[ns][1:]
		}
	}
	return sorted
}

// Without returns the picks that are not left out. A record is also left out if an earlier pick of its namespace is, since a block would skip it.
func Without(picks []Pick, isLeftOut func(Pick) bool) []Pick {
	var broken []chain.Namespace
	return slices.DeleteFunc(slices.Clone(picks), func(pick Pick) bool {
		ref := pick.Refs[0]
		isOut, isBroken := isLeftOut(pick), ref.IsMarked() && slices.Contains(broken, ref.Namespace)
		if isOut && ref.IsMarked() && !isBroken {
			broken = append(broken, ref.Namespace)
		}
		return isOut || isBroken && ref.IsRecord() && !pick.IsSpread
	})
}
