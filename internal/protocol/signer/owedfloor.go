package signer

import "slices"

// owedFloor is a floor that the session's node has asked for, and that no commit has led to yet.
//
// A node of 1.0.0 shows a commit only with a statement, and asks for none until its floor is taken. So the [Server] does
// for it what [distant.deferFloor] does in later nodes: the record only says that no floor is high enough, and the number ends with the session.
type owedFloor struct {
	floor uint64
	loss  Loss
}

// deferFloor takes out of a frame a floor that no commit leads to, and puts it into the first frame after such a commit.
func (v *Server) deferFloor(entries []entry) (now []entry, owed *owedFloor) {
	isOfLoss := func(e entry) bool { return e.floor != nil || e.loss != nil }
	if v.owed != nil && !slices.ContainsFunc(entries, isOfLoss) {
		entries = append([]entry{{floor: new(max(v.owed.floor, v.signer.floor))}, {loss: &v.owed.loss}}, entries...)
	}
	want := record{loss: v.signer.loss}
	for _, e := range entries {
		if isOfLoss(e) {
			want.apply(e)
		}
	}
	if v.signer.allowsFloor(want.floor, v.certified) {
		return entries, nil
	}
	return append([]entry{{loss: &Loss{Unbounded: true}}}, slices.DeleteFunc(entries, isOfLoss)...), &owedFloor{want.floor, want.loss}
}
