//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// untimed lists the promises that the short run judges. No slow machine can make one of their checks fail.
var untimed = strings.Fields("B1 B2 B3 B4 B5 U3 S8 W1 W7 W8 W9 W10 W13 P1 P2 P3 P4 P5 L1 L4 L5 O1 O2 O3 O4 O5 O6 D2")

func TestNoAnswerIsFalseWhileNodesFail(t *testing.T) {
	dir := t.TempDir()
	barge, path := filepath.Join(dir, "barge"), filepath.Join(dir, "record.jsonl")
	if out, err := exec.Command("go", "-C", "../..", "build", "-buildvcs=false", "-o", barge, "./cmd/barge").CombinedOutput(); err != nil {
		t.Fatalf("build barge: %v\n%s", err, out)
	}
	memory, err := os.MkdirTemp("/dev/shm", "blackbox-")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(memory)
	record(barge, 0, false, []string{"blackout", "squall"}, false, t.TempDir(), memory, reservePorts(t), path)
	lines, err := readRecord(path)
	if err != nil {
		t.Fatal(err)
	}
	v := check(lines)
	for _, id := range untimed {
		if v.excused[id] > 0 && v.of["leap"] != nil {
			t.Errorf("%s could not be judged, since this machine was suspended or its clock jumped: %v", id, v.of["leap"])
		}
		for _, b := range v.breaches[id] {
			t.Errorf("%s, %d times: %s\n%v", id, b.count, b.why, b.lines)
		}
	}
	for _, l := range v.of["trouble"] {
		if l.What == "exit" {
			t.Errorf("a node ended badly: %v", l)
		}
	}
	// The traffic is left to chance, so a rare kind of request may be missing. A run without these has checked nothing.
	for _, id := range strings.Fields("B1 B2 B3 B4 B5 U3 O1 O2 O3 O5 O6") {
		if v.checks[id] == 0 {
			t.Errorf("%s was not exercised", id)
		}
	}
	if t.Failed() {
		var report strings.Builder
		v.report(&report)
		t.Log("The whole verdict, of which this test judges only a part:", &report)
	}
}

// reservePorts claims a block of ports as the project's other tests do, by holding the UDP twin of its last.
func reservePorts(t *testing.T) int {
	const firstPort, blockPorts, blocks = 10240, 64, 160
	for _, block := range rand.Perm(blocks) {
		base := firstPort + block*blockPorts
		claim, err := net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", base+blockPorts-1))
		if err != nil {
			continue
		}
		t.Cleanup(func() { claim.Close() })
		if areFree(base, base+blockPorts) {
			return base
		}
	}
	t.Fatal("no ports are free")
	return 0
}

func areFree(from, to int) bool {
	for port := from; port < to; port++ {
		if conn, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			conn.Close()
			return false
		}
	}
	return true
}
