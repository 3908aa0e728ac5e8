package home_test

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
)

// newHome writes the home of v000, or of a follower, in a chain of two validators.
func newHome(t *testing.T, name string) *home.Home {
	t.Helper()
	network := chaintest.New(2)
	h := &home.Home{Dir: home.Dir(t.TempDir()), Config: home.DefaultConfig(), Genesis: network.Genesis, Key: chaintest.Key(name)}
	h.Config.Name, h.Config.P2P.Advertise = name, "node.example:7000"
	h.Config.Contacts = []home.Contact{{Key: network.Keys[1].Public(), Name: "v001", Region: "europe", Address: "[::1]:7004"}}
	if h.Role() == home.Follower {
		h.Ticket = new(network.IssueTicket(network.OperatorKey, name, h.Key.Public()))
	}
	if err := h.Create(); err != nil {
		t.Fatal(err)
	}
	return h
}

func TestLoadReturnsWhatWasCreated(t *testing.T) {
	for _, name := range []string{"v000", "f000"} {
		want := newHome(t, name)
		got, err := home.Load(want.Dir)
		if err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(got.Config, want.Config) || !reflect.DeepEqual(got.Ticket, want.Ticket) ||
			got.Key.Seed() != want.Key.Seed() || got.Genesis.Hash() != want.Genesis.Hash() {
			t.Errorf("loaded %+v, want %+v", got, want)
		}
	}
}

func TestLoadExplainsWhatIsWrong(t *testing.T) {
	replace := func(file, old, with string) func(home.Dir) error {
		return func(dir home.Dir) error {
			text, _ := os.ReadFile(dir.Path(file))
			return os.WriteFile(dir.Path(file), []byte(strings.Replace(string(text), old, with, 1)), 0o600)
		}
	}
	setting := func(old, with string) func(home.Dir) error { return replace(home.ConfigFile, old, with) }
	remove := func(file string) func(home.Dir) error {
		return func(dir home.Dir) error { return os.Remove(dir.Path(file)) }
	}
	for _, c := range []struct {
		node  string
		spoil func(home.Dir) error
		want  string
	}{
		{"v000", setting("archive =", "archiv ="), `there is no setting "storage.archiv"`},
		{"v000", setting("archive = false", "archive = 'no'"), "archive = 'no'"},
		{"v000", setting("keep = '0s'", "keep = '30 days'"), "30 days"},
		{"v000", setting("keep = '0s'", "keep = 30"), "a duration has a unit"},
		{"v000", setting("'INFO'", "'loud'"), "loud"},
		{"v000", setting("'text'", "'xml'"), `log.format is "xml"`},
		{"v000", setting("listen = ''", "listen = '0.0.0.0:7003'"), "profiling is never public"},
		{"v000", setting("node.example:7000", "0.0.0.0:7000"), "nobody can dial"},
		{"v000", setting("127.0.0.1:7001", "7001"), "use host:port"},
		{"v000", setting("name = 'v000'", "name = 'v001'"), `knows this key as "v000"`},
		{"v000", setting(chaintest.Key("v001").Public().String(), chaintest.Key("x").Public().String()), "add v001"},
		{"v000", remove(home.ConfigFile), "is not a node's home"},
		{"v000", func(dir home.Dir) error { return os.Chmod(dir.Path(home.KeyFile), 0o644) }, "chmod 600"},
		{"v000", replace(home.KeyFile, "\n", "00"), "is not a key"},
		{"f000", replace(home.GenesisFile, `"test"`, `"other"`), "check that genesis.json is this network's"},
		{"f000", remove(home.TicketFile), "there is no ticket.json"},
	} {
		dir := newHome(t, c.node).Dir
		if err := c.spoil(dir); err != nil {
			t.Fatal(err)
		}
		h, err := home.Load(dir)
		if err == nil && c.node == "f000" { // A later operator may have signed its ticket, so the running node reports this.
			err = h.CheckAdmission()
		}
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want an error with %q", err, c.want)
		}
	}
}

func TestAKeyIsNeverOverwritten(t *testing.T) {
	path, first := filepath.Join(t.TempDir(), "key"), home.NewKey()
	if err := home.WriteKey(path, first); err != nil {
		t.Fatal(err)
	}
	if home.WriteKey(path, chain.NewPrivateKey([32]byte{1})) == nil {
		t.Error("a second key was written")
	}
	if key, err := home.ReadKey(path); err != nil || key.Public() != first.Public() {
		t.Errorf("the first key is gone: %v", err)
	}
}

func TestTheLockOutlivesTheData(t *testing.T) {
	dir := newHome(t, "v000").Dir
	unlock, err := dir.Lock()
	if err := errors.Join(err, os.RemoveAll(dir.Data())); err != nil {
		t.Fatal(err)
	}
	if _, err := dir.Lock(); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Fatalf("a second lock gave %v", err)
	}
	unlock()
	if unlock, err = dir.Lock(); err != nil {
		t.Fatal(err)
	}
	unlock()
}

func TestAnOrderToRecoverActsOnceAndOnlySoon(t *testing.T) {
	given := time.Now()
	for delay, stands := range map[time.Duration]bool{9 * time.Minute: true, 11 * time.Minute: false, -time.Hour: false} {
		dir := home.Dir(t.TempDir())
		if err := dir.OrderRecovery(given, home.Recovery{}); err != nil {
			t.Fatal(err)
		}
		if got, _, err := dir.TakeRecovery(given.Add(delay)); got != stands || errors.Is(err, home.ErrStaleRecovery) == stands {
			t.Errorf("after %s: %t, %v", delay, got, err)
		}
		if again, _, err := dir.TakeRecovery(given); again || err != nil {
			t.Errorf("the order was still there: %t, %v", again, err)
		}
	}
}

// An operator may give the order as root, and a node that cannot read it stops at every start.
func TestAnOrderIsReadableWhateverTheUmask(t *testing.T) {
	dir := home.Dir(t.TempDir())
	defer syscall.Umask(syscall.Umask(0o077))
	if err := dir.OrderRecovery(time.Now(), home.Recovery{}); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(filepath.Join(dir.Data(), "recover")); err != nil || info.Mode().Perm() != 0o644 {
		t.Errorf("%v, %v", info.Mode(), err)
	}
}

func TestEverySettingIsDocumented(t *testing.T) {
	doc, err := os.ReadFile("../../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	var check func(prefix string, section reflect.Type)
	check = func(prefix string, section reflect.Type) {
		for field := range section.Fields() {
			name, _, _ := strings.Cut(prefix+field.Tag.Get("toml"), ",")
			if prefix == "" && field.Type.Kind() == reflect.Struct {
				check(name+".", field.Type)
			} else if !strings.Contains(string(doc), "`"+name+"`") {
				t.Errorf("docs/configuration.md does not explain %s", name)
			}
		}
	}
	check("", reflect.TypeFor[home.Config]())
}

func TestAnOrderMustNameABlock(t *testing.T) {
	for order, refused := range map[home.Fork]bool{
		{}: false, {SettledThrough: 40}: false, {ChosenBlock: "chosen.json"}: true, {SettledThrough: 40, ChosenBlock: home.GenesisFile}: false,
	} {
		if err := (home.Config{Fork: order}).Validate(); strings.Contains(err.Error(), "fork.chosen_block") != refused {
			t.Errorf("%+v: %v", order, err)
		}
	}
}
