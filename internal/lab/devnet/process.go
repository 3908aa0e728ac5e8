package devnet

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/barge-chain/barge/internal/lab/wan"
	"github.com/barge-chain/barge/internal/node/home"
)

const (
	stopTimeout  = 30 * time.Second
	pollInterval = 100 * time.Millisecond
)

// Process runs one node, again and again if need be. It is safe for concurrent
// use. On Linux the node ends with this program, even if that is killed.
type Process struct {
	Node
	Dir     home.Dir
	LogPath string // every run appends to it
	// Command and Env may be changed while the node is down, say to pin it to some cores.
	Command, Env []string

	router      *wan.Router // has its namespace, if it has one
	hasSlowDisk bool
	syncDelay   atomic.Int64 // a [time.Duration]

	starting sync.Mutex
	latest   atomic.Pointer[run]
}

// run is one life of a node.
type run struct {
	process *os.Process
	ended   chan struct{}
	err     error // set before ended is closed
}

// Start starts the node without waiting for it to serve.
func (p *Process) Start() error {
	p.starting.Lock()
	defer p.starting.Unlock()
	if p.Running() {
		return fmt.Errorf("%s is already running", p.Name)
	}
	if err := os.MkdirAll(filepath.Dir(p.LogPath), 0o755); err != nil {
		return err
	}
	log, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.Command[0], p.Command[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = append(os.Environ(), p.Env...), log, log, childAttributes()

	started := make(chan error)
	go p.supervise(cmd, started)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	return nil
}

func (p *Process) supervise(cmd *exec.Cmd, started chan<- error) {
	// Linux kills the child when the thread that forked it ends, so keep that thread.
	// It ends with this goroutine, since it may have been changed for the child to inherit.
	runtime.LockOSThread()
	err := p.prepareThread()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		started <- err
		return
	}
	r := &run{process: cmd.Process, ended: make(chan struct{})}
	p.latest.Store(r)
	started <- nil
	if err := cmd.Wait(); err != nil {
		r.err = fmt.Errorf("%s ended with %w; the end of %s:\n%s", p.Name, err, p.LogPath, p.LogTail(5))
	}
	close(r.ended)
}

// prepareThread gives the calling thread the node's network namespace and its slow disk.
func (p *Process) prepareThread() error {
	if p.router != nil {
		if err := p.router.Enter(p.Name); err != nil {
			return err
		}
	}
	if p.hasSlowDisk {
		return interceptSyncs(func() time.Duration { return time.Duration(p.syncDelay.Load()) })
	}
	return nil
}

// Ended returns a channel that is closed once the node is not running.
func (p *Process) Ended() <-chan struct{} {
	if r := p.latest.Load(); r != nil {
		return r.ended
	}
	never := make(chan struct{})
	close(never)
	return never
}

// Wait waits for the node to end. Unless it ended cleanly, the error wraps an
// [exec.ExitError] and quotes its last words.
func (p *Process) Wait() error {
	r := p.latest.Load()
	if r == nil {
		return nil
	}
	<-r.ended
	return r.err
}

// Running reports whether the process exists. A paused one does.
func (p *Process) Running() bool {
	select {
	case <-p.Ended():
		return false
	default:
		return true
	}
}

// PID returns the id of the process, or 0 if it is not running.
func (p *Process) PID() int {
	if !p.Running() {
		return 0
	}
	return p.latest.Load().process.Pid
}

// PeakMemory returns the most bytes that the running process has had resident, or 0 if the system does not say.
func (p *Process) PeakMemory() (bytes float64) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID()))
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(peak, &bytes)
	return bytes * 1024
}

// CoreUse is for how long some threads have run, and for how long they have waited for a core.
type CoreUse struct{ Ran, Waited time.Duration }

// CoreUse returns that of each of the running process's threads, by its id, if the system says.
func (p *Process) CoreUse() map[string]CoreUse {
	threads := map[string]CoreUse{}
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", p.PID())) // The pattern is valid.
	for _, path := range paths {
		var use CoreUse
		text, _ := os.ReadFile(path)
		if _, err := fmt.Sscan(string(text), &use.Ran, &use.Waited); err == nil {
			threads[path] = use
		}
	}
	return threads
}

// Stop sends a running node SIGTERM, and fails unless it then ends cleanly.
// Either way it has ended when Stop returns.
func (p *Process) Stop() error {
	if !p.Running() {
		return nil
	}
	p.signal(syscall.SIGTERM)
	p.Resume()
	defer time.AfterFunc(stopTimeout, p.Kill).Stop()
	return p.Wait()
}

// Kill is kill -9, and waits for the process to end.
func (p *Process) Kill() {
	p.signal(syscall.SIGKILL)
	<-p.Ended()
}

// Pause freezes the process. Its connections stay open.
func (p *Process) Pause() { p.signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (p *Process) Resume() { p.signal(syscall.SIGCONT) }

func (p *Process) signal(s syscall.Signal) {
	if r := p.latest.Load(); r != nil {
		_ = r.process.Signal(s) // It fails only if the process has ended.
	}
}

// WaitServing waits until the node answers, whether or not it has caught up.
func (p *Process) WaitServing(ctx context.Context) error { return p.await(ctx, "/livez") }

// WaitReady waits until the node has caught up with a chain that is moving.
func (p *Process) WaitReady(ctx context.Context) error { return p.await(ctx, "/readyz") }

func (p *Process) await(ctx context.Context, route string) error {
	var reason error
	for {
		err := probe(ctx, p.API+route)
		if err == nil && p.Running() {
			return nil
		}
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		select {
		case <-time.After(pollInterval):
		case <-p.Ended():
			if err := p.Wait(); err != nil {
				return err
			}
			return fmt.Errorf("%s is not running", p.Name)
		case <-ctx.Done():
			return fmt.Errorf("waiting for %s: %w (its last answer: %v)", p.Name, context.Cause(ctx), reason)
		}
	}
}

func probe(ctx context.Context, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := prober.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		var problem struct{ Detail string }
		_ = json.NewDecoder(io.LimitReader(response.Body, 4<<10)).Decode(&problem) // The status will do.
		return errors.New(cmp.Or(problem.Detail, response.Status))
	}
	return nil
}

// prober ignores the environment's HTTP proxy, and leaves no connection behind.
var prober = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// LogTail returns the last lines of the node's log, or what kept it from reading them.
func (p *Process) LogTail(lines int) string {
	const window = 1 << 20
	log, err := os.Open(p.LogPath)
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	_, _ = log.Seek(-window, io.SeekEnd) // It fails on a short log, which is then read whole.
	text, err := io.ReadAll(log)
	if err != nil {
		return err.Error()
	}
	all := bytes.SplitAfter(bytes.TrimSpace(text), []byte("\n"))
	return string(bytes.Join(all[max(0, len(all)-lines):], nil))
}
