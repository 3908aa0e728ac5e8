//go:build linux

package main

import "slices"

// forgeRef alters the first blob of the log that it can, as if a quorum had signed that.
func (v *verdict) forgeRef(l *Line, alter func(*Ref) bool) bool {
	return v.forge(l, func(b *Block) bool {
		b.Blobs = slices.Clone(b.Blobs)
		for i := range b.Blobs {
			if b.Blobs[i].Namespace == ordered && alter(&b.Blobs[i]) {
				return true
			}
		}
		return false
	})
}

// isEarly reports whether a line is from long enough before the end to be judged.
func (v *verdict) isEarly(l *Line) bool { return v.possible(l.T1) < v.top() }

// isFirst reports whether a record's try was its only one until it was saved, in an epoch that went on for a while.
func (v *verdict) isFirst(l *Line) bool {
	return l.is("append", "", 200) && v.isEarly(l) && v.known(l.T0) < l.reports() && l.Epoch == l.Receipts[0].Epoch &&
		!slices.ContainsFunc(v.of["append"], func(o *Line) bool { return o.N != l.N && o.Number == l.Number && o.T0 <= l.T1 }) &&
		!slices.ContainsFunc(v.of["open"], func(o *Line) bool { return o.T0 <= l.T1 && o.T1 > l.T0-10 && o.Epoch != l.Epoch })
}

// isRepeat reports whether a record's try got a receipt that was some seconds old.
func (v *verdict) isRepeat(l *Line) bool {
	return l.is("append", "", 200) && v.isEarly(l) && v.young(&Line{Height: l.reports(), T0: l.T0, T1: l.T1})
}

// isOfSaved reports whether a read is of a record that was confirmed some seconds before.
func (v *verdict) isOfSaved(l *Line, what string) bool {
	return l.is("record", what, 200) && v.isEarly(l) && slices.ContainsFunc(v.of["append"], func(o *Line) bool {
		return o.Code == 200 && o.Number == l.Number && v.young(&Line{Height: o.reports(), T0: l.T0, T1: l.T1})
	})
}

func (l *Line) refuses(problem string) bool { return l.fails(409) && to(&l.Problem, problem) }

func (v *verdict) hasEvents(l *Line) bool { return len(l.Events) > 2 && v.isEarly(l) }

// recordPlants are the lies about the ordered namespace, and of nodes that are filling.
var recordPlants = []plant{
	{"O1", "a block skips a number", func(v *verdict, l *Line) bool {
		return v.forgeRef(l, func(r *Ref) bool { return r.Number > 0 && to(&r.Number, r.Number+1) })
	}},
	{"O1", "a block has a record of an older epoch", func(v *verdict, l *Line) bool {
		return v.forgeRef(l, func(r *Ref) bool { return r.Number > 0 && r.Epoch > 1 && to(&r.Epoch, r.Epoch-1) })
	}},
	{"O1", "a block has a plain blob in the log", func(v *verdict, l *Line) bool {
		return v.forgeRef(l, func(r *Ref) bool { return r.Piece && to(&r.Piece, false) })
	}},
	{"O1", "a block has a mark outside the log", func(v *verdict, l *Line) bool {
		return v.forgeRef(l, func(r *Ref) bool { return r.Piece && to(&r.Namespace, "beta") })
	}},
	{"O1 P5 L1", "a large record has another piece", func(v *verdict, l *Line) bool {
		isSaved := len(l.Blocks) == 1 && slices.ContainsFunc(l.Blocks[0].Blobs, func(r Ref) bool { return r.Manifest && r.Number > 0 })
		return isSaved && v.forgeRef(l, func(r *Ref) bool { return r.Piece && to(&r.Commitment, wrong) })
	}},
	{"O1", "a header commits to another position", func(v *verdict, l *Line) bool {
		return v.forge(l, func(b *Block) bool { return to(&b.Positions, wrong) })
	}},
	{"O1", "an appender outlasts an order", func(v *verdict, l *Line) bool {
		return v.isFirst(l) && v.chain[l.reports()-1].Positions == position{l.Epoch, l.Number - 1}.hash() && to(l, Line{Kind: "order", Height: l.reports() - 1, T0: l.T0, T1: l.T1})
	}},
	{"O1 P1", "a record that got 429 is committed", func(v *verdict, l *Line) bool { return v.isFirst(l) && l.fails(429) }},
	{"O1 P4", "a record is committed after its commits_by", func(v *verdict, l *Line) bool { return v.isFirst(l) && l.fails(503) && to(&l.CommitsBy, v.Start) }},
	{"O2", "a record's receipt names another place", func(v *verdict, l *Line) bool {
		return l.is("append", "", 200) && to(&l.Receipts[0].Index, l.Receipts[0].Index+1)
	}},
	{"O2", "other bytes get a number's receipt", func(v *verdict, l *Line) bool { return v.isRepeat(l) && to(&l.Key, wrong) }},
	{"O2", "an appender of blocks that were given up gets a receipt", func(v *verdict, l *Line) bool { return l.Bad == "givenup" && to(&l.Code, 200) }},
	{"O2 U3", "the proxy lacks a record at the end", func(v *verdict, l *Line) bool {
		return l.Tag == "final" && l.Node == proxy && len(l.Events) > 0 && to(&l.Events, nil)
	}},
	{"O2 U3", "a node lacks a record at the end", func(v *verdict, l *Line) bool {
		return l.Tag == "final" && l.Node != proxy && len(l.Events) > 0 && to(&l.Events, l.Events[:len(l.Events)-1])
	}},
	{"O3", "an opening replaces another epoch than the current", func(v *verdict, l *Line) bool {
		return v.forgeRef(l, func(r *Ref) bool { return r.Replaces > 0 && to(&r.Replaces, r.Replaces-1) })
	}},
	{"O3", "two appenders share an epoch", func(v *verdict, l *Line) bool {
		i := slices.IndexFunc(v.of["open"], func(o *Line) bool { return o.Code == 200 && o.N != l.N && o.T0 < l.T1 && l.T0 < o.T1 })
		return l.Kind == "open" && i >= 0 && to(&l.Code, 200) && to(&l.Epoch, v.of["open"][i].Epoch) && to(&l.Next, v.of["open"][i].Next)
	}},
	{"O3", "an epoch that was given up is opened again", func(v *verdict, l *Line) bool {
		i := slices.IndexFunc(v.of["open"], func(o *Line) bool { return o.Code == 200 && o.Tag == "" && o.T0 > l.T1 })
		return l.is("open", "", 200) && l.Tag == "givenup" && i >= 0 && to(&l.Epoch, v.of["open"][i].Epoch)
	}},
	{"O3", "an epoch is given before its opening", func(v *verdict, l *Line) bool { return l.is("open", "", 200) && to(&l.T0, l.T0-5) && to(&l.T1, l.T0) }},
	{"O3", "an appender is told an old number", func(v *verdict, l *Line) bool { return l.is("open", "", 200) && l.Next > 1 && to(&l.Next, l.Next-1) }},
	{"O3", "an opening gets 409", func(v *verdict, l *Line) bool { return l.is("open", "", 200) && l.fails(409) }},
	{"O4", "a repeat gets fenced", func(v *verdict, l *Line) bool { return v.isRepeat(l) && l.refuses("fenced") }},
	{"O4", "a repeat gets conflict", func(v *verdict, l *Line) bool { return v.isRepeat(l) && l.refuses("conflict") }},
	{"O4 W2", "a repeat gets 410", func(v *verdict, l *Line) bool { return v.isRepeat(l) && l.fails(410) }},
	{"O4 P6", "a repeat gets 400", func(v *verdict, l *Line) bool { return v.isRepeat(l) && l.fails(400) }},
	{"O4", "the current appender gets fenced", func(v *verdict, l *Line) bool {
		return l.Bad == "unopened" && l.Code == 400 && v.isEarly(l) && l.refuses("fenced")
	}},
	{"O4", "a record waits for itself", func(v *verdict, l *Line) bool { return v.isRepeat(l) && l.fails(504) && to(&l.Missing, l.Number) }},
	{"W13", "a record's 409 has the wrong code", func(v *verdict, l *Line) bool { return l.Problem == "fenced" && l.refuses("stale") }},
	{"O5", "a position is out of date", func(v *verdict, l *Line) bool {
		i := slices.IndexFunc(v.of["record"], func(o *Line) bool { return o.is("record", "position", 200) && o.Next > 1 })
		return l.is("record", "position", 200) && v.isEarly(l) && l.Next > v.of["record"][i].Next+10 && to(&l.Next, v.of["record"][i].Next) && to(&l.Epoch, v.of["record"][i].Epoch)
	}},
	{"O5 B5", "a number gives other bytes", func(v *verdict, l *Line) bool { return v.isOfSaved(l, "bytes") && to(&l.Got, wrong) }},
	{"O5 W1", "a saved record gets 404", func(v *verdict, l *Line) bool { return v.isOfSaved(l, "bytes") && l.fails(404) }},
	{"O5 W2", "a young record gets 410", func(v *verdict, l *Line) bool { return v.isOfSaved(l, "bytes") && l.fails(410) }},
	{"O5 W13", "a read of a record gets 400", func(v *verdict, l *Line) bool { return v.isOfSaved(l, "bytes") && l.fails(400) }},
	{"O5", "a record's receipt has another epoch", func(v *verdict, l *Line) bool { return v.isOfSaved(l, "receipt") && to(&l.Receipts[0].Epoch, 0) }},
	{"O6", "a stream skips a record", func(v *verdict, l *Line) bool { return v.hasEvents(l) && to(&l.Events, slices.Delete(l.Events, 1, 2)) }},
	{"O6", "a stream repeats a record", func(v *verdict, l *Line) bool { return v.hasEvents(l) && to(&l.Events[1], l.Events[0]) }},
	{"O6 B5", "an event has other bytes", func(v *verdict, l *Line) bool { return v.hasEvents(l) && to(&l.Events[1].Sum, wrong) }},
	{"O6", "a stream outlasts its blocks", func(v *verdict, l *Line) bool {
		return l.is("record", "stream", 409) && v.isEarly(l) && to(&l.Code, 200) && to(&l.Events, []Event{{}})
	}},

	{"W1", "a node that is filling says 404", func(v *verdict, l *Line) bool {
		return l.is("read", "hash", 503) && l.Height > 0 && l.Height < v.known(l.T0) && v.isFilling(l) && l.fails(404)
	}},
	{"W2", "a node that is filling says 410", func(v *verdict, l *Line) bool {
		return l.Kind == "read" && l.What == "hash" && !l.Command && l.Code != 0 && v.young(l) && v.isFilling(l) && l.fails(410)
	}},
	{"U2", "a node that is filling says live", func(v *verdict, l *Line) bool {
		return l.Status != nil && l.Status.State == "filling" && to(&l.Status.State, "live")
	}},
	{"U2", "a validator that is filling is ready", func(v *verdict, l *Line) bool {
		return l.is("probe", "ready", 503) && v.isFilling(l) && slices.Index(v.Nodes, l.Node) < validators && to(&l.Code, 200)
	}},
}
