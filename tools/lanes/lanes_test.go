package main

import (
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestLanesStartInOrderAndShareNoCore(t *testing.T) {
	for count, want := range map[int][]int{2: {0, 1, 2, 3, 4}, 8: {0, 1, 1, 2, 3}} {
		synctest.Test(t, func(t *testing.T) {
			lanes, _ := parseLanes([]string{"a:0", "b:4", "c:3", "d:2", "e:9"}, "")
			var held sync.Map
			began := time.Now()
			schedule(lanes, []int{3, 4, 5, 6, 7, 8, 9, 10}[:count], func(l *lane) {
				l.began = time.Since(began)
				for _, core := range l.cores {
					if other, taken := held.LoadOrStore(core, l.name); taken {
						t.Errorf("%s and %s share core %d", l.name, other, core)
					}
					defer held.Delete(core)
				}
				time.Sleep(time.Second)
			})
			var starts []int
			for _, l := range lanes {
				starts = append(starts, int(l.began.Seconds()))
			}
			if took := int(time.Since(began).Seconds()); !slices.Equal(starts, want) || took != want[4]+1 {
				t.Errorf("on %d cores they start at %v and take %d s, want %v", count, starts, took, want)
			}
		})
	}
}

func TestEveryKindOfFailureIsShownAndStopsNoOtherLane(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, text := range map[string]string{
		"go.mod":   "module example\n",
		"Makefile": "Fails Crashes Passes:\n\tgo test $(JSON) -run $@ .\nlint:\n\t@echo untidy$$((1+1)); false\n",
		"a_test.go": `package example; import "testing"
			func TestFails(t *testing.T) { t.Error("wrong answer") }
			func TestCrashes(t *testing.T) { go panic("no verdict"); select {} }
			func TestPasses(t *testing.T) { t.Log("a figure") }`,
	} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	lanes, _ := parseLanes([]string{"Fails:0", "Crashes:0", "lint:0", "Passes:0"}, ".")
	cores, err := usableCores()
	if err != nil {
		t.Fatal(err)
	}
	var terminal strings.Builder
	schedule(lanes, cores, func(l *lane) { l.run(t.Context(), &terminal) })
	if summarise(&terminal, lanes, 0) || !summarise(&terminal, lanes[3:], 0) {
		t.Error("the verdict is wrong")
	}
	log, _ := os.ReadFile("Passes.log")
	list, _ := os.ReadFile("Passes.tsv")
	for want, text := range map[string]string{
		"wrong answer": terminal.String(), "panic: no verdict": terminal.String(), "untidy2": terminal.String(),
		"see Fails.log\n    example TestFails\n": terminal.String(), "1 of 4 lanes passed": terminal.String(),
		"a figure": string(log), "example\tTestPasses\tpass\t": string(list),
	} {
		if !strings.Contains(text, want) {
			t.Errorf("%q is not in\n%s", want, text)
		}
	}
}
