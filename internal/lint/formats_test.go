package lint

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/net/wire/pb"
	"github.com/barge-chain/barge/internal/node/attest"
	"github.com/barge-chain/barge/internal/node/signerlink"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/store"
)

var repin = flag.Bool("repin", false, "write the pins of the unreleased formats anew")

// pin compares the description of a format with testdata/NAME.txt, or with testdata/NAME.draft.txt until the name is released.
func pin(t *testing.T, name, constant string, lines []string) {
	t.Helper()
	slices.Sort(lines)
	released, draft := filepath.Join("testdata", name+".txt"), filepath.Join("testdata", name+".draft.txt")
	remedy := fmt.Sprintf("%s is released, and programs that know it cannot read this change. Undo it, or raise %s as CONTRIBUTING.md says under \"Versions\".", name, constant)
	data, err := os.ReadFile(released)
	if errors.Is(err, os.ErrNotExist) {
		remedy = fmt.Sprintf("%s is not released, so it may change. If you meant that, run\n\n\tgo test ./internal/lint -run Pinned -repin\n\nand commit internal/lint/%s.", name, draft)
		if *repin {
			must(t, os.WriteFile(draft, []byte(strings.Join(lines, "\n")+"\n"), 0o644))
		}
		data, err = os.ReadFile(draft)
	}
	if err != nil {
		t.Fatalf("%v\n%s", err, remedy)
	}
	pinned, changes := strings.Split(strings.TrimSuffix(string(data), "\n"), "\n"), ""
	for _, line := range pinned {
		if !slices.Contains(lines, line) {
			changes += "- " + line + "\n"
		}
	}
	for _, line := range lines {
		if !slices.Contains(pinned, line) {
			changes += "+ " + line + "\n"
		}
	}
	if changes != "" {
		t.Errorf("the format has changed:\n%s%s", changes, remedy)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// digest describes an encoding in a line.
func digest(name string, data []byte) string {
	return fmt.Sprintf("%s: %d bytes, %.16s", name, len(data), chain.Sum(data))
}

// The fields of Frame are the kinds of message.
func TestTheMessagesArePinnedToTheirProtocol(t *testing.T) {
	var lines []string
	messages := (*pb.Frame)(nil).ProtoReflect().Descriptor().ParentFile().Messages()
	for i := range messages.Len() {
		fields := messages.Get(i).Fields()
		for j := range fields.Len() {
			f := fields.Get(j)
			kind := f.Kind().String()
			if f.Kind() == protoreflect.MessageKind {
				kind = string(f.Message().Name())
			}
			if f.IsList() {
				kind = "repeated " + kind
			}
			lines = append(lines, fmt.Sprintf("%s %03d %s: %s", messages.Get(i).Name(), f.Number(), f.Name(), kind))
		}
	}
	pin(t, "wire-"+filepath.Base(wire.Protocol), "protocolNumber in internal/net/wire", lines)
}

// describeFields has a line for each exported field that a type leads to.
func describeFields(of reflect.Type, lines []string) []string {
	switch of.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array:
		return describeFields(of.Elem(), lines)
	case reflect.Struct:
		for i := range of.NumField() {
			f := of.Field(i)
			if line := fmt.Sprintf("%s %s: %s", of, f.Name, f.Type); f.IsExported() && !slices.Contains(lines, line) {
				lines = describeFields(f.Type, append(lines, line))
			}
		}
	}
	return lines
}

// frameTap is a link to a signer that keeps the frames which it is sent, and signs nothing.
type frameTap struct{ frames [][]byte }

func (l *frameTap) Reset(error) {}

func (l *frameTap) Call(r *signer.Request) (*signer.Reply, error) {
	if r.Frame == nil {
		return &signer.Reply{}, nil
	}
	l.frames = append(l.frames, r.Frame)
	return &signer.Reply{Signatures: make([]chain.Signature, 1)}, nil
}

// A signer decodes headers, so a new version of the chain needs a new number too.
func TestTheSignersRequestsArePinnedToTheirNumber(t *testing.T) {
	lines := []string{fmt.Sprint("the newest version of the chain: ", chain.CurrentVersion)}
	for _, value := range []any{signer.Request{}, signer.Reply{}, attest.Request{}, attest.Reply{}} {
		lines = describeFields(reflect.TypeOf(value), lines)
	}
	n, tap := chaintest.New(4), &frameTap{}
	s, _, err := signer.NewRemote(tap, nil).Open(n.Charter, 0, chain.Order{})
	must(t, errors.Join(err, s.Mute()))
	_, errOpen := s.OpenStream(1, 0)
	_, errSeal := s.Seal(0, n.Block(n.Anchor(), "plain", chaintest.Blob([]byte("a blob"))).Header(), nil)
	_, errVote := s.Vote(chain.Position{Height: 1, Step: chain.Prevote}, chain.Hash{1})
	must(t, errors.Join(errOpen, errSeal, errVote))
	for i, frame := range tap.frames {
		lines = append(lines, digest(fmt.Sprint("frame ", i), frame))
	}
	pin(t, fmt.Sprint("signer-", signerlink.Number), "Number in internal/node/signerlink", lines)
}

// sampleChain has a blob of every kind that a version allows, and a change of the charter. It returns the last charter's network.
func sampleChain(version chain.Version) (*chaintest.Network, []chain.Block) {
	first := chaintest.New(4, func(p *chain.Params) { p.FirstVersion = version })
	blocks, n := first.Amend(first.Anchor(), func(m *chain.Motion) { m.MaxBlobs++ })
	tip := func() chain.Anchor { return blocks[len(blocks)-1].Header().Anchor() }
	blob, payload := chaintest.Blob([]byte("a blob")), chain.NewPayload([][]byte{[]byte("a payload")})
	blocks = append(blocks, n.Block(tip(), "plain", blob, payload.Pieces[0], payload.ManifestIn("plain").Blob()))
	if version >= chain.Version4 {
		blobs := []chain.Blob{chain.NewOpening(0, 0, chain.Hash{1}), blob.AsRecord(1, 1), payload.Pieces[0].AsPiece(), payload.ManifestIn("log").Blob().AsRecord(1, 2)}
		h, _ := n.Appending(tip(), chain.Positions{}, "log", blobs...)
		blocks = append(blocks, n.Commit(h, blobs...))
	}
	return n, blocks
}

func TestTheChainsEncodingsArePinnedToTheirVersion(t *testing.T) {
	for version := chain.Version3; version <= chain.CurrentVersion; version++ {
		n, blocks := sampleChain(version)
		last := blocks[len(blocks)-1]
		h := last.Header()
		post := n.SignPost(n.Keys[0], nil, h.Blobs[:1], 0)
		registry := chain.Registry{Sequence: 1}.With(chain.Registration{Name: "log", Writers: []chain.PublicKey{n.Keys[0].Public()}})
		if version >= chain.Version4 {
			registry = registry.Ordering("log")
		}
		pin(t, fmt.Sprint("chain-", version), "chain.CurrentVersion", []string{
			digest("header", h.Append(nil)),
			digest("outline", h.Outline().Expired().Append(nil)),
			digest("certificate", last.Certificate().Append(nil)),
			digest("section", chain.NewSections(h.Blobs).Of(h.Blobs[0].Namespace).Append(nil)),
			digest("post", post.Append(nil)),
			digest("row", chain.NewRow(h.Blobs, last.Blobs(), []chain.SignedPost{post}).Append(nil)),
			digest("registry", registry.Append(nil)),
			digest("positions", chain.Positions{}.After(h.Blobs).Blob().Bytes()),
			digest("checkpoint", chain.Checkpoint{Genesis: n.Genesis.Hash(), Links: []chain.Link{n.Link()}, Commits: []chain.Proof{last.Proof()}}.Append(nil)),
		})
	}
}

func TestTheStoredEncodingsArePinnedToTheirLabel(t *testing.T) {
	n, blocks := sampleChain(chain.CurrentVersion)
	fs := vfs.NewMem()
	s, err := store.Open(fs, "store", n.Genesis, store.Options{})
	must(t, err)
	last := blocks[len(blocks)-1]
	must(t, errors.Join(s.Commit(blocks...), s.StageRows(last.Header().Height+1, chaintest.Row("staged", chaintest.Blob([]byte("staged")))), s.Close()))
	label := string(contents(t, fs, "store/label"))
	name := label[:len("barge.store.11")]
	pin(t, name, "Format in internal/storage/store/internal/folder", append(describeFiles(t, fs, "store"), describeIndex(t, fs, "store/index")...))
}

func contents(t *testing.T, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	must(t, err)
	data, err := io.ReadAll(file)
	must(t, errors.Join(err, file.Close()))
	return data
}

func describeFiles(t *testing.T, fs vfs.FS, dir string) (lines []string) {
	names, err := fs.List(dir)
	must(t, err)
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		info, err := fs.Stat(path)
		switch must(t, err); {
		case name == "index" || name == "run" || name == "spare": // Pebble's own, and random bytes.
			lines = append(lines, path)
		case info.IsDir():
			lines = append(lines, describeFiles(t, fs, path)...)
		default:
			lines = append(lines, digest(path, contents(t, fs, path)))
		}
	}
	return lines
}

// describeIndex has a line for all the keys with one tag, and their values.
func describeIndex(t *testing.T, fs vfs.FS, dir string) (lines []string) {
	comparer := *pebble.DefaultComparer
	comparer.Name = "barge.store.9"
	db, err := pebble.Open(dir, &pebble.Options{FS: fs, Comparer: &comparer, ReadOnly: true})
	must(t, err)
	entries, err := db.NewIter(nil)
	must(t, err)
	byTag := map[byte][]byte{}
	for entries.First(); entries.Valid(); entries.Next() {
		byTag[entries.Key()[0]] = slices.Concat(byTag[entries.Key()[0]], entries.Key(), entries.Value())
	}
	must(t, errors.Join(entries.Close(), db.Close()))
	for tag, data := range byTag {
		lines = append(lines, digest(fmt.Sprintf("store/index, keys %c", tag), data))
	}
	return lines
}
