// Package oldhomes has small networks that earlier releases wrote, for the tests of upgrades.
// The command in record/ makes them. They must never be made again with a later release.
//
// That of each of the [Releases] has four validators, the archive f000 and the follower f001, which has never run. Its chain has
// had a restart and a change of the registry, and its first thousand blocks have expired.
// All nodes were killed in the middle of a height. The other networks are each a [State].
package oldhomes

import (
	"archive/tar"
	"bytes"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/klauspost/compress/zstd"

	"github.com/barge-chain/barge/chain"
)

// LastRelease is the one before this. Its chains begin at version 3.
const LastRelease = "5fd37a32"

// Releases are the commits whose stores this release migrates, and whose chains go on under it.
var Releases = []string{LastRelease, "b8d36700", "b930fe78", "6dca25a"}

// Nodes is how many each network has.
const Nodes = 6

// A Stop says how far the last height had come.
type Stop string

const (
	Locked Stop = "locked" // A quorum has locked a block, and none has committed it.
	Alone  Stop = "alone"  // Likewise, except that v000 has committed it and given a receipt.
)

// RecordFile is the name of the [Record] in a network's folder.
const RecordFile = "record.json"

// Record is what the release said before it was stopped.
type Record struct {
	Answers, ArchiveAnswers []Answer
	ProxyAnswers            []Answer `json:",omitempty"`
	Blob, Payload           []byte   // both inside the window, in the namespace Namespace
	PayloadCommitment       chain.Hash
	LastHeight              uint64 // which was under way
	LastBlob                []byte // in the locked block
}

// Namespace is open to all. Registered is that of the registry's change, whose writer's key is in writer.key.
const Namespace, Registered = "rollup", "acme"

// Answer is a request to the API and its outcome. A request with a body is a POST.
type Answer struct {
	Path, Request string
	Status        int
	Body          []byte
}

// Ask makes a's request of a node, and returns a with that node's outcome.
func (a Answer) Ask(url string) (Answer, error) {
	var response *http.Response
	var err error
	if a.Request == "" {
		response, err = http.Get(url + a.Path)
	} else {
		response, err = http.Post(url+a.Path, "application/json", bytes.NewBufferString(a.Request))
	}
	if err != nil {
		return a, err
	}
	a.Status = response.StatusCode
	a.Body, err = io.ReadAll(response.Body)
	return a, errors.Join(err, response.Body.Close())
}

//go:embed testdata
var archives embed.FS

// Unpack writes the network of a release, which is named by its commit, into an empty folder.
// It changes nothing but the ports, of which each node takes four.
func Unpack(release string, stop Stop, dir string, basePort int) (r Record, err error) {
	for _, part := range []string{"", "-archive"} {
		if err := unpack(fmt.Sprintf("testdata/%s-%s%s.tar.zst", release, stop, part), dir, basePort); err != nil {
			return r, err
		}
	}
	return readRecord(dir)
}

func readRecord(dir string) (r Record, _ error) {
	data, err := os.ReadFile(filepath.Join(dir, RecordFile))
	if err != nil {
		return r, err
	}
	return r, json.Unmarshal(data, &r)
}

func unpack(name, dir string, basePort int) error {
	data, err := archives.ReadFile(name)
	if err != nil {
		return err
	}
	plain, err := zstd.NewReader(bytes.NewReader(data))
	if err != nil {
		return err
	}
	defer plain.Close()
	for files := tar.NewReader(plain); ; {
		file, err := files.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := extract(filepath.Join(dir, file.Name), file.FileInfo().Mode(), files, basePort); err != nil {
			return err
		}
	}
}

func extract(path string, mode os.FileMode, contents io.Reader, basePort int) error {
	if mode.IsDir() {
		return os.MkdirAll(path, mode.Perm())
	}
	data, err := io.ReadAll(contents)
	if err != nil {
		return err
	}
	if extension := filepath.Ext(path); extension == ".toml" || extension == ".json" {
		data = loopback.ReplaceAllFunc(data, func(address []byte) []byte {
			port, _ := strconv.Atoi(string(loopback.FindSubmatch(address)[1]))
			if port %= 100; port%4 == 2 { // That was the recorder's relay.
				port -= 2
			}
			return fmt.Append(nil, "127.0.0.1:", basePort+port)
		})
	}
	return os.WriteFile(path, data, mode.Perm())
}

var loopback = regexp.MustCompile(`127\.0\.0\.1:(\d+)`)
