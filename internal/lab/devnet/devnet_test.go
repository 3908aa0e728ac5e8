package devnet_test

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
)

func TestInitPlacesNodesOnTheirHosts(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	hosts := filepath.Join(t.TempDir(), "hosts")
	if err := os.WriteFile(hosts, []byte("# validators\n192.0.2.1 europe\n2001:db8::1 tokyo\n\n192.0.2.1 europe # a follower\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	o := devnet.DefaultOptions()
	o.Validators, o.Followers, o.BasePort = 2, 1, 9000
	var err error
	if o.Hosts, err = devnet.ReadHosts(hosts); err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if _, err := devnet.Init(dir, o); err != nil {
		t.Fatal(err)
	}
	network, err := devnet.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	want := devnet.Node{
		Name: "f000", Role: "follower", Region: "europe", Home: "f000",
		API: "http://192.0.2.1:9009", P2P: "192.0.2.1:9008", Admin: "127.0.0.1:9011", Reader: "192.0.2.1:9010",
	}
	if local := network.On("192.0.2.1"); len(local) != 2 || local[0].Name != "v000" || local[1] != want {
		t.Errorf("the first host runs %+v", local)
	}

	moved := filepath.Join(t.TempDir(), "elsewhere")
	if err := os.Rename(string(network.Home(want)), moved); err != nil {
		t.Fatal(err)
	}
	h, err := home.Load(home.Dir(moved))
	if err != nil {
		t.Fatal(err)
	}
	if c := h.Config; c.P2P.Listen != "0.0.0.0:9008" || c.API.OpenPosts || len(c.Contacts) != 2 || c.Contacts[1].Address != "[2001:db8::1]:9004" {
		t.Errorf("the follower's settings are %+v", c)
	}
}

func TestBadOptionsLeaveNothingBehind(t *testing.T) {
	for want, spoil := range map[string]func(*devnet.Options){
		"1 to 1024 validators": func(o *devnet.Options) { o.Validators = 0 },
		"negative":             func(o *devnet.Options) { o.Followers = -1 },
		"another base port":    func(o *devnet.Options) { o.BasePort = 65520 },
		"1 lines for 6 nodes":  func(o *devnet.Options) { o.Hosts = []devnet.Host{{Name: "a", Region: "b"}} },
		"pace must be":         func(o *devnet.Options) { o.Pace = "fast" },
		`is "Far Away"`:        func(o *devnet.Options) { o.Regions = []string{"Far Away"} },
	} {
		o, dir := devnet.DefaultOptions(), filepath.Join(t.TempDir(), "net")
		spoil(&o)
		if _, err := devnet.Init(dir, o); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
		if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("%s: the folder was made", want)
		}
	}
}

func TestReservedPortsAreFreeAndDisjoint(t *testing.T) {
	const nodes = 20
	taken := map[int]bool{}
	for range 12 {
		base, release, err := devnet.ReservePorts(nodes)
		if err != nil {
			t.Fatal(err)
		}
		defer release()
		for port := base; port < base+nodes*devnet.PortsPerNode; port++ {
			listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port))
			if err != nil || taken[port] {
				t.Fatalf("port %d: given twice: %t; listening: %v", port, taken[port], err)
			}
			listener.Close()
			taken[port] = true
		}
	}
}
