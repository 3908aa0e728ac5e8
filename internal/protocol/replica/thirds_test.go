package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func contactsOf(validators ...int) (contacts []wire.Contact) {
	for _, v := range validators {
		contacts = append(contacts, wire.Contact{Key: wideNetwork.Validators[v].Key})
	}
	return contacts
}

// rootOfACrew is a follower that validator 0 feeds, with the help of 1 and 2.
func rootOfACrew(t *testing.T) *scene {
	s := newSceneOn(t, vfs.NewMem(), wideNetwork, asFollower, 2, func(c *replica.Config) { c.Contacts = contactsOf(0) })
	s.wait(0)
	s.hear(0, &wire.Heartbeat{Lineage: []chain.PublicKey{wideNetwork.Validators[0].Key}})
	s.hear(0, &wire.FollowReply{Accepted: true, Mates: contactsOf(1, 2)})
	for mate, without := range map[int]uint8{1: 0b101, 2: 0b011} {
		if asked := take[*wire.Follow](s, contactsOf(mate)[0].Key); len(asked) != 1 || *asked[0] != (wire.Follow{Feed: true, Without: without, RowsOnly: true}) {
			t.Fatalf("it asked validator %d for %+v", mate, asked)
		}
		s.hear(mate, &wire.FollowReply{Accepted: true})
	}
	s.wantUpstreamTold(0b110)
	return s
}

func (s *scene) wantUpstreamTold(without uint8) {
	s.t.Helper()
	if told := take[*wire.Follow](s, contactsOf(0)[0].Key); len(told) == 0 || !told[len(told)-1].Amends || told[len(told)-1].Without != without {
		s.t.Fatalf("its upstream was not told to leave out the thirds %03b", without)
	}
}

// threeRows returns a first block and its rows, by the third that each is in.
func threeRows() (*chain.Header, []*chain.Row) {
	var rows []*chain.Row
	for _, blob := range fullBlobs(3, "thirds") {
		rows = append(rows, chain.NewRow([]chain.BlobRef{blob.Ref("a")}, []chain.Blob{blob}, nil))
	}
	draft := *wideNetwork.Header(wideNetwork.Anchor(), "a")
	draft.SetRows(rows, nil)
	return wideNetwork.Extend(wideNetwork.Anchor(), draft), []*chain.Row{rows[2], rows[0], rows[1]}
}

func TestARootWritesRowsAsTheyComeAndMovesALateThird(t *testing.T) {
	s := rootOfACrew(t)
	h, rows := threeRows()
	s.hear(1, &wire.Row{Row: rows[1]}) // A mate's row may come before anything names it.
	s.hear(0, commitOf(h))
	s.hear(0, &wire.Row{Row: rows[0]})
	for _, row := range rows[:2] {
		if _, staged := s.store.StagedRow(row.Ref()); !staged {
			t.Error("a row of the decided block waits for the commit to be written")
		}
	}
	clear(s.sent)
	s.wait(timing.RowGap(wideNetwork.Charter) + time.Millisecond)
	var wanted []*wire.WantRow
	for key, sent := range s.sent {
		for _, m := range sent {
			switch m := m.(type) {
			case *wire.WantRow:
				if wanted = append(wanted, m); key == contactsOf(2)[0].Key {
					t.Error("it asked the mate that was late")
				}
			case *wire.SyncRequest:
				t.Error("it asked for the whole block")
			}
		}
	}
	if len(wanted) != 1 || wanted[0].Row != rows[2].Ref() {
		t.Fatalf("it asked for %+v", wanted)
	}
	if s.wantUpstreamTold(0b010); !slices.ContainsFunc(take[*wire.Follow](s, contactsOf(2)[0].Key), func(m *wire.Follow) bool { return !m.Feed }) {
		t.Error("it has not dismissed the late mate")
	}
	if s.hear(1, &wire.Row{Row: rows[2]}); s.Status().Height != 1 {
		t.Error("it has not committed the block")
	}
}

func TestARootWhoseRowsNobodySendsFetchesTheBlock(t *testing.T) {
	s := rootOfACrew(t)
	h, rows := threeRows()
	s.hear(0, commitOf(h))
	s.hear(0, &wire.Row{Row: rows[0]})
	s.hear(3, &wire.Heartbeat{Height: 1})
	s.wait(time.Second)
	if !slices.ContainsFunc(contactsOf(0, 1, 2, 3), func(c wire.Contact) bool { return len(take[*wire.SyncRequest](s, c.Key)) > 0 }) {
		t.Error("it has not turned to sync")
	}
}

func TestAMateSendsOnlyItsThirdAndAnswersOnlyItsRoot(t *testing.T) {
	s, root, stranger := newScene(t, 1), wire.Contact{Key: chain.PublicKey{1}}, wire.Contact{Key: chain.PublicKey{2}}
	h, rows := threeRows()
	s.Connected(root)
	s.Connected(stranger)
	s.Receive(root.Key, &wire.Follow{Feed: true, Without: 0b101, RowsOnly: true})
	s.hear(0, commitOf(h))
	s.wait(2 * time.Second) // It pulls the rows.
	for _, row := range rows {
		for _, holder := range s.others {
			s.hear(holder, &wire.Row{Row: row})
		}
	}
	var fed []chain.RowRef
	for _, m := range s.sent[root.Key] {
		switch m := m.(type) {
		case *wire.Row:
			fed = append(fed, m.Row.Ref())
		case *wire.Quorum:
			t.Error("it sent the commit, which is the upstream's to send")
		}
	}
	if s.Status().Height != 1 || !slices.Equal(fed, []chain.RowRef{rows[1].Ref()}) {
		t.Fatalf("at height %d it has sent %d rows", s.Status().Height, len(fed))
	}
	clear(s.sent)
	for range 1000 {
		s.Receive(root.Key, &wire.WantRow{Row: rows[0].Ref()})
		s.Receive(stranger.Key, &wire.WantRow{Row: rows[0].Ref()})
	}
	if own, others := len(take[*wire.Row](s, root.Key)), len(take[*wire.Row](s, stranger.Key)); own == 0 || own*chain.MaxBlobSize > wideNetwork.BlockBytes/2 || others > 0 {
		t.Errorf("it answered its root %d times, and a stranger %d", own, others)
	}
}
