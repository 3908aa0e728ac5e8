package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

func (n *network) oldBlobs() {
	check(os.WriteFile(filepath.Join(work, "full"), random(full), 0o600))
	byPlace := func(i int) string {
		return fmt.Sprintf("%s/v1/blocks/%d/blobs/%d", follower(), 1+i/n.blobs%n.blocks, i%n.blobs)
	}
	base := perSecond(n.blocks*n.blobs, func(int) { drain(plain+"/full", nil) })
	row("GET by place, first read, 4 readers", "128 KiB", perSecond(n.blocks*n.blobs, func(i int) { drain(byPlace(i), nil) }), base)
	row("GET by place, again", "128 KiB", perSecond(n.blocks*n.blobs, func(i int) { drain(byPlace(i), nil) }), base)
}

func (n *network) fromFarBehind() {
	input, bytesIn := fmt.Sprintf("%d × %d × %s", n.blocks, n.blobs, size(n.size)), n.blobs*n.size
	rate := func(blocks float64, began time.Time) string {
		blocks /= time.Since(began).Seconds()
		return fmt.Sprintf("%.1f blocks/s, %.2f MB/s", blocks, blocks*float64(bytesIn)/1e6)
	}
	past := filepath.Join(work, "past")
	check(os.WriteFile(past, random(n.blocks*bytesIn), 0o600))
	defer os.Remove(past)
	began := time.Now()
	store(open(plain+"/past", nil), "copy")
	copying := fmt.Sprintf("%.0f MB/s", float64(n.blocks*bytesIn)/1e6/time.Since(began).Seconds())
	os.Remove(filepath.Join(work, "copy"))

	began, listed, from := time.Now(), 0, 1
	for from > 0 && time.Since(began) < span {
		page := call(fmt.Sprintf("%s/v1/namespaces/history/blobs?from=%d&to=%d", follower(), from, n.blocks), nil)
		listed, from = listed+bytes.Count(page, []byte(`"commitment"`)), 0
		if _, rest, more := bytes.Cut(page, []byte(`"next":`)); more {
			fmt.Sscanf(string(rest[:min(20, len(rest))]), "%d", &from)
		}
	}
	row("List a namespace", input, fmt.Sprintf("%.0f receipts/s", float64(listed)/time.Since(began).Seconds()), "")
	for _, ns := range []string{"history", "absent"} {
		began = time.Now()
		events := open(follower()+"/v1/events?from=1&namespace="+ns, nil)
		count := lines(events, "data:", n.blocks)
		row("Events of `"+ns+"`", input, fmt.Sprintf("%.0f blocks/s", float64(count)/time.Since(began).Seconds()), "")
		events.Close()
	}
	watch := n.command("watch", "history", "--from", "1", "--json")
	printed, began := must(watch.StdoutPipe()), time.Now()
	check(watch.Start())
	running.Store(watch, true)
	row("`barge watch`", input, fmt.Sprintf("%.0f lines/s", float64(lines(printed, "{", n.blocks*n.blobs))/time.Since(began).Seconds()), "")
	printed.Close()
	end(watch)

	distant := delay(follower())
	defer distant.Close()
	for i, node := range []string{follower(), at(64)} {
		where := []string{"", ", 50 ms away"}[i]
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		count := -1
		for _, err := range n.client(node).Follow(ctx, "history", 1) {
			if check(err); count < 0 {
				began = time.Now() // The wait for a testimony is left out.
			}
			if count++; count == n.blocks*n.blobs-1 || time.Since(began) > span {
				break
			}
		}
		row("`client.Follow`"+where, input, rate(float64(count)/float64(n.blobs), began), copying)
		cancel()
		stop := n.proxy(node, "history")
		await(func() bool { return isUp(at(60) + "/v1/archive") })
		began, had := time.Now(), archived(n.blocks)
		await(func() bool { return archived(n.blocks) == n.blocks || time.Since(began) > 3*span })
		row("A new proxy's archive"+where, input, rate(float64(archived(n.blocks)-had), began), copying)
		stop()
	}

	began = time.Now()
	late := n.node("f001")
	await(func() bool { return number(at(21)+"/v1/status", "height") >= n.blocks })
	row("An empty follower", input, rate(float64(n.blocks), began), copying)
	end(late)
	began = time.Now()
	verify := exec.Command(barge, "verify", "--home", n.path("f001"))
	if err := verify.Run(); verify.ProcessState.ExitCode() != 5 { // The follower has had no time to copy the attestations.
		check(err)
	}
	verified, began := rate(float64(n.blocks), began), time.Now()
	f := must(os.Open(past))
	defer f.Close()
	row("`barge verify`", input, verified, fmt.Sprintf("%.0f MB/s on one core", float64(must(io.Copy(sha256.New(), f)))/1e6/time.Since(began).Seconds()))
}

// archived returns how many heights of the past the proxy has.
func archived(past int) (count int) {
	var all map[string]struct {
		Through int
		Gaps    []struct{ From, To int }
	}
	check(json.Unmarshal(call(at(60)+"/v1/archive", nil), &all))
	count = min(past, all["history"].Through)
	for _, gap := range all["history"].Gaps {
		count -= max(0, min(past, gap.To)-gap.From+1)
	}
	return count
}

// delay relays connections to a node, and adds a round trip. It does not limit their speed.
func delay(node string) net.Listener {
	l := must(net.Listen("tcp", at(64)[7:]))
	carry := func(to, from net.Conn) {
		type packet struct {
			data []byte
			due  time.Time
		}
		packets := make(chan packet, 4096)
		go func() {
			defer to.Close()
			for p := range packets {
				time.Sleep(time.Until(p.due))
				to.Write(p.data)
			}
		}()
		defer close(packets)
		for buffer := make([]byte, 256<<10); ; {
			count, err := from.Read(buffer)
			if err != nil {
				return
			}
			packets <- packet{bytes.Clone(buffer[:count]), time.Now().Add(roundTrip / 2)}
		}
	}
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			far := must(net.Dial("tcp", node[7:]))
			go carry(near, far)
			go carry(far, near)
		}
	}()
	return l
}
