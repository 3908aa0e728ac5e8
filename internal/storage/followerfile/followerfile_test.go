package followerfile_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/followerfile"
)

func TestTheListIsAllThatAnyCopyNamesAndIsLostOnlyIfNoneCanBeRead(t *testing.T) {
	fs := vfs.NewMem()
	in := func(folders ...string) followerfile.Copies { return followerfile.Copies{FS: fs, Folders: folders} }
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, folder := range []string{"old", "new", "damaged", "empty"} {
		must(fs.MkdirAll(folder, 0o700))
	}
	a, b := followerfile.Follower{Key: chain.PublicKey{1}, Name: "a", Seen: 1}, followerfile.Follower{Key: chain.PublicKey{2}, Name: "b", Seen: 1}
	later, lost := followerfile.Follower{Key: b.Key, Name: "b", Seen: 5}, followerfile.Follower{Name: followerfile.Lost, Seen: 7}
	must(in("old").Write([]followerfile.Follower{a, b}))
	if in("absent", "new").Write([]followerfile.Follower{later, lost}) == nil {
		t.Error("a copy was not written, and no error says so")
	}
	file, err := durable.Replace(fs, "damaged/"+followerfile.Name, nil)
	must(err)
	must(file.Close())

	for _, c := range []struct {
		folders []string
		want    []followerfile.Follower
		fails   bool
	}{
		{[]string{"empty", "absent"}, nil, false},
		{[]string{"damaged", "old", "new", "empty"}, []followerfile.Follower{a, later, lost}, false},
		{[]string{"empty", "damaged"}, []followerfile.Follower{lost}, true},
	} {
		if got, err := in(c.folders...).Read(7); !slices.Equal(got, c.want) || (err != nil) != c.fails {
			t.Errorf("%v: got %v, %v, want %v", c.folders, got, err, c.want)
		}
	}
}
