package devnet

import (
	"fmt"
	"strings"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/text"
)

// Host is a line of a hosts file.
type Host struct{ Name, Region string }

var hostsPunctuation = strings.NewReplacer("\r\n", "\n", "\r", "\n", ";", ",", "[", "", "]", "")

// ReadHosts reads a file with a line "host region" for each node. It may be a spreadsheet's export with those two headings.
func ReadHosts(path string) ([]Host, error) {
	data, err := text.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var hosts []Host
	for i, line := range strings.Split(hostsPunctuation.Replace(string(data)), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := text.List(line)
		if len(fields) == 0 || strings.EqualFold(strings.Join(fields, " "), "host region") {
			continue
		}
		if len(fields) != 2 {
			return nil, fmt.Errorf("%s:%d: write a host and a region, such as \"10.0.0.7 europe\"", path, i+1)
		}
		if err := home.CheckHost(fields[0]); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, i+1, err)
		}
		hosts = append(hosts, Host{fields[0], fields[1]})
	}
	if len(hosts) == 0 {
		return nil, fmt.Errorf("%s is empty: write a line \"host region\" for each node", path)
	}
	return hosts, nil
}
