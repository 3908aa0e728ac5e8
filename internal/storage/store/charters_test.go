package store

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
)

// setRetention adds the blocks by which a charter with another retention comes into force.
func (c *history) setRetention(retention time.Duration) {
	blocks, next := c.Amend(c.anchor(c.height()), func(m *chain.Motion) { m.Retention.Duration = retention })
	c.Network, c.blocks = next, append(c.blocks, blocks...)
}

func (c *history) height() uint64 { return uint64(len(c.blocks) - 1) }

// stored returns a disk with the whole chain, and its store's bounds.
func (c *history) stored(t *testing.T, options Options) (*vfs.MemFS, Bounds) {
	fs := vfs.NewMem()
	options.SegmentBytes = 1
	s := c.open(t, fs, options)
	c.commitTo(t, s, c.height())
	ok(t, s.Close())
	return fs, s.Bounds()
}

// raisedRetention returns a chain whose last 200 blocks have a retention of an hour, and genesis files that know other charters than its own.
func raisedRetention() (*history, map[string]*chain.Genesis) {
	c, givenUp := newHistory(1), newHistory(1)
	c.setRetention(time.Hour)
	c.grow(c.height() + 200)
	givenUp.setRetention(testRetention + time.Second)
	return c, map[string]*chain.Genesis{"no charter": c.Copy(), "a void charter": givenUp.Genesis}
}

func TestAStartWithoutTheTipsChartersLosesNothing(t *testing.T) {
	c, others := raisedRetention()
	for name, g := range others {
		for fault, befall := range map[string]func(vfs.FS) error{
			"a whole store": func(vfs.FS) error { return nil },
			"a lost index":  func(fs vfs.FS) error { return DiscardIndex(fs, testDir) },
			"a prune":       func(fs vfs.FS) error { return Shorten(fs, testDir, g, Options{}) },
			"a full disk":   func(fs vfs.FS) error { _, err := makeRoom(fs, testDir, g, Options{}); return err },
		} {
			t.Run(name+" and "+fault, func(t *testing.T) {
				fs, held := c.stored(t, Options{})
				ok(t, befall(fs))
				s, err := Open(fs, testDir, g, Options{})
				ok(t, err)
				for _, rebuilding := s.Rebuilding(); rebuilding; _, rebuilding = s.Rebuilding() {
					ok(t, s.StepRebuild())
				}
				ok(t, errors.Join(s.Prune(), s.Close()))
				if s = c.open(t, fs, Options{}); s.Bounds() != held {
					t.Fatalf("the bounds were %+v, and are %+v", held, s.Bounds())
				}
				c.agrees(t, s)
			})
		}
	}
}

func TestAnUnknownCharterIsNoDamageAndHidesNone(t *testing.T) {
	c, others := raisedRetention()
	c.add(0, c.blob(100))
	for name, g := range others {
		t.Run(name, func(t *testing.T) {
			fs, _ := c.stored(t, Options{})
			s, err := Open(fs, testDir, g, Options{Archive: true})
			ok(t, err)
			fails(t, s.Check(c.height()), chain.ErrUnknownCharter)
			ok(t, errors.Join(s.Err(), fs.Remove(s.segments.Path(placesOf(t, s, c.height())[0].Segment)), s.Close()))
			ok(t, Verify(fs, testDir, g, func(height uint64, _ Bounds, damage error) {
				if height == c.height() {
					fails(t, damage, ErrDamaged)
				} else if errors.Is(damage, ErrCorrupt) || height >= c.From && !errors.Is(damage, chain.ErrUnknownCharter) {
					t.Fatalf("block %d: %v", height, damage)
				}
			}))
		})
	}
}

func TestAnUnknownCharterShortensNoWindowUnasked(t *testing.T) {
	t.Run("an archive without its label", func(t *testing.T) {
		c, others := raisedRetention()
		fs, _ := c.stored(t, Options{Archive: true})
		ok(t, fs.Remove(fs.PathJoin(testDir, labelfile.Name)))
		_, err := Open(fs, testDir, others["no charter"], Options{})
		fails(t, err, ErrShorter)
		ok(t, Shorten(fs, testDir, others["no charter"], Options{}))
	})
	t.Run("a setting that only the last charter falls short of", func(t *testing.T) {
		c := newHistory(1)
		c.Network = chaintest.New(1) // with 18 days
		c.setRetention(2 * time.Hour)
		fs, _ := c.stored(t, Options{Keep: 24 * time.Hour})
		_, err := Open(fs, testDir, c.Copy(), Options{})
		fails(t, err, ErrShorter)
	})
}

func TestReadingAStoreChangesNoByte(t *testing.T) {
	c := newHistory(1)
	c.grow(100)
	fs, held := c.stored(t, Options{Archive: true})
	contents := func() map[string]string {
		all := map[string]string{}
		for path := range files(t, fs, "data", "") {
			data, err := durable.ReadFile(fs, path)
			ok(t, err)
			all[path] = string(data)
		}
		return all
	}
	ok(t, fs.Remove(testDir+"/index/LOCK"))
	before := contents()
	ok(t, Verify(fs, testDir, c.Genesis, func(_ uint64, _ Bounds, damage error) { ok(t, damage) }))
	for dir, tip := range map[string]uint64{testDir: held.Tip.Height, "data/none": 0} {
		s, err := OpenToRead(fs, dir, c.Genesis, Options{Shorten: true})
		ok(t, err)
		if c.agrees(t, s); s.Bounds().Tip.Height != tip || s.Bounds().Earliest != 1 {
			t.Errorf("%s has the bounds %+v", dir, s.Bounds())
		}
		fails(t, s.Prune(), errReadOnly)
		ok(t, s.Close())
	}
	if !maps.Equal(before, contents()) {
		t.Error("the disk has changed")
	}
}

func TestAGivenUpStoreIsVerifiedByItsOwnBranch(t *testing.T) {
	c, _ := raisedRetention()
	fs, _ := c.stored(t, Options{})
	g := c.Copy()
	ok(t, g.Remember(c.Links()...))
	ok(t, Verify(fs, testDir, g, func(_ uint64, _ Bounds, damage error) { ok(t, damage) }))
}

func TestAStoreRecallsTheChartersWhoseBlocksItHolds(t *testing.T) {
	c, _ := raisedRetention()
	c.setRetention(2 * time.Hour)
	c.grow(c.height() + 3)
	fs, _ := c.stored(t, Options{Archive: true})
	ok(t, Verify(fs, testDir, c.Copy(), func(_ uint64, _ Bounds, damage error) { ok(t, damage) }))
	for _, open := range []func(vfs.FS, string, *chain.Genesis, Options) (*Store, error){Open, OpenToRead} {
		plain, ordered := c.Copy(), c.Copy()
		ordered.Obey(chain.Order{Era: 1, Height: 100, Hash: c.anchor(100).Hash})
		for g, counting := range map[*chain.Genesis]uint64{plain: 2, ordered: 1} {
			s, err := open(fs, testDir, g, Options{Archive: true})
			ok(t, err)
			_, err = BranchOf(s)
			if ok(t, errors.Join(err, s.Close())); g.NewestCharter().Number != counting {
				t.Errorf("%d charters count, and not %d", g.NewestCharter().Number, counting)
			}
		}
	}
}
