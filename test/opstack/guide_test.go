package opstack

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/barge-chain/barge/test/harness"
)

// guide is the section of docs/rollups.md that has the OP Stack's settings. The chain gets them from there.
type guide struct {
	t    *testing.T
	text string
}

func readGuide(t *testing.T) guide {
	page, err := os.ReadFile(filepath.Join(harness.Root(), "docs", "rollups.md"))
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(page), "\n## OP Stack\n")
	return guide{t, strings.ReplaceAll(section, "\\\n", " ")}
}

func (g guide) find(pattern string) string {
	match := regexp.MustCompile("(?m)" + pattern).FindStringSubmatch(g.text)
	if match == nil {
		g.t.Fatalf("the guide has no line like %s", pattern)
	}
	return match[1]
}

func (g guide) altDA() json.RawMessage { return json.RawMessage(g.find(`^"alt_da": (.*)$`)) }

// flags returns those of a program, with another server's address.
func (g guide) flags(program, server string) []string {
	line := g.find(`^` + program + ` +(--.*) \.\.\.$`)
	return strings.Fields(regexp.MustCompile(`http://[^/]+`).ReplaceAllLiteralString(line, server))
}
