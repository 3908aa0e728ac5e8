package home_test

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
)

// withFile returns a folder that holds one file.
func withFile(t *testing.T, name string, data []byte) home.Dir {
	dir := home.Dir(t.TempDir())
	if err := os.WriteFile(dir.Path(name), data, 0o600); err != nil {
		t.Fatal(err)
	}
	return dir
}

// A refusal names the file, and whatever is accepted survives being written back.
func FuzzConfig(f *testing.F) {
	f.Add([]byte("[p2p]\nadvertise = 'a:1'\n[storage]\nkeep = '720h'\n[log]\nlevel = 'debug'\n"))
	f.Add(fmt.Appendf(nil, "p2p.advertise = 'a:1'\n[[contacts]]\nkey = '%s'\nname = 'v'\nregion = 'r'\naddress = '[::1]:2'\n", chaintest.Key("v").Public()))
	f.Add([]byte("api = {listen = ':1', open_posts = true, reads_per_second = 0x10}\nunknown = 2027-01-04T10:00:00Z"))
	f.Fuzz(func(t *testing.T, data []byte) {
		dir := withFile(t, home.ConfigFile, data)
		config, err := home.ReadConfig(dir)
		if err != nil {
			if !strings.Contains(err.Error(), home.ConfigFile) {
				t.Fatalf("the refusal does not name the file: %v", err)
			}
			return
		}
		if err := config.Write(dir); err != nil {
			t.Fatal(err)
		}
		again, err := home.ReadConfig(dir)
		if len(config.Contacts) == 0 && len(again.Contacts) == 0 {
			again.Contacts = config.Contacts // Nil and empty are the same.
		}
		if err != nil || !reflect.DeepEqual(again, config) {
			t.Fatalf("%+v came back as %+v, %v", config, again, err)
		}
	})
}

// A key is exactly its 64 digits, and a refusal never shows what may be most of one.
func FuzzKey(f *testing.F) {
	f.Add(fmt.Appendf(nil, "%x\n", chaintest.Key("v").Seed()))
	f.Add(fmt.Appendf(nil, " %X0", chaintest.Key("v").Seed()))
	f.Fuzz(func(t *testing.T, data []byte) {
		key, err := home.ReadKey(withFile(t, home.KeyFile, data).Path(home.KeyFile))
		switch text := bytes.TrimSpace(data); {
		case err == nil && !bytes.EqualFold(text, fmt.Appendf(nil, "%x", key.Seed())):
			t.Fatalf("%q was read as %x", data, key.Seed())
		case err != nil && len(text) >= 60 && strings.Contains(err.Error(), string(text[:60])):
			t.Fatalf("the refusal quotes the key: %v", err)
		}
	})
}
