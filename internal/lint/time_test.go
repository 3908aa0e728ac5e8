package lint

import (
	"go/ast"
	"go/types"
	"strings"
	"testing"
)

// measuring lists the folders of a node that read the machine's clocks.
var measuring = strings.Fields("internal/storage internal/net internal/node")

func TestANodeMeasuresTimeMonotonically(t *testing.T) {
	for _, s := range sources(t) {
		if folderOf(measuring, s.name) >= 0 && !strings.Contains(s.name, "/apitest/") && bareUsesOfNow(s) > 0 {
			t.Errorf("%s uses time.Now: measure with monotonic.Now, or write time.Now().UTC() for a date", s.name)
		}
	}
}

func TestABareUseOfNowIsNoticed(t *testing.T) {
	for code, want := range map[string]int{"time.Now": 1, "time.Now().Add(1)": 1, "time.Now().UTC()": 0, "monotonic.Now().UTC()": 0} {
		if got := bareUsesOfNow(parse(t, "example.go", "package example; var _ = "+code)); got != want {
			t.Errorf("%s: found %d, want %d", code, got, want)
		}
	}
}

// bareUsesOfNow counts the uses of time.Now that UTC does not follow, which makes a time a mere date.
func bareUsesOfNow(s source) (count int) {
	isNow := func(node ast.Node) bool {
		selector, ok := node.(*ast.SelectorExpr)
		return ok && types.ExprString(selector) == "time.Now"
	}
	for node := range ast.Preorder(s.syntax) {
		if isNow(node) {
			count++
		} else if selector, ok := node.(*ast.SelectorExpr); ok && selector.Sel.Name == "UTC" {
			if call, ok := selector.X.(*ast.CallExpr); ok && isNow(call.Fun) {
				count--
			}
		}
	}
	return count
}
