package interop

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
)

const couchDBSettings = `[couchdb]
single_node = true
; The Snappy of the conda-forge build damages repetitive text, such as "long-id" 200 times.
file_compression = none
database_dir = %[1]s/data
view_index_dir = %[1]s/data
[smoosh]
state_dir = %[1]s/data
[cluster]
n = 1
q = 4
[chttpd]
bind_address = 127.0.0.1
port = %[2]s
socket_options = [{nodelay, true}]
[replicator]
; By default every replication first sleeps for a random time of up to 5 s.
startup_jitter = 1
socket_options = [{keepalive, true}, {nodelay, true}]
[chttpd_auth]
; Without a secret, concurrent first logins each generate one and invalidate the others' cookies.
secret = %[3]s
[log]
level = warning
[admins]
admin = %[3]s
`

// couchDBProcess is a single-node CouchDB on loopback.
type couchDBProcess struct {
	*server
	directory string
	arguments []string
	// watchdog kills the process group when its standard input closes, also if the test binary crashes.
	command, watchdog *exec.Cmd
}

// startCouchDB configures a CouchDB in directory and starts it. commandPrefix may pin it to cores.
func startCouchDB(ctx context.Context, directory string, commandPrefix []string) (*couchDBProcess, error) {
	prefix := os.Getenv("COUCHDB_PREFIX")
	if prefix == "" {
		return nil, errors.New("COUCHDB_PREFIX is not set: start the tests with test/interop/run")
	}
	defaultArguments, err := os.ReadFile(filepath.Join(prefix, "lib/couchdb/etc/vm.args"))
	if err != nil {
		return nil, err
	}
	// The port stays reserved until the tests end, also while CouchDB restarts.
	address, _, err := cluster.ReserveAddress()
	if err != nil {
		return nil, err
	}
	_, port, _ := net.SplitHostPort(address)
	// A node without a name opens no Erlang distribution port.
	arguments := regexp.MustCompile(`(?m)^-name .*$`).ReplaceAll(defaultArguments, nil)
	if err := errors.Join(
		os.MkdirAll(directory, 0o700),
		os.WriteFile(filepath.Join(directory, "vm.args"), arguments, 0o600),
		os.WriteFile(filepath.Join(directory, "local.ini"), fmt.Appendf(nil, couchDBSettings, directory, port, adminPassword), 0o600),
	); err != nil {
		return nil, err
	}
	process := &couchDBProcess{
		server:    &server{name: "couchdb", url: fmt.Sprintf("http://admin:%s@%s", adminPassword, address)},
		directory: directory,
		arguments: slices.Concat(commandPrefix, []string{filepath.Join(prefix, "bin/couchdb")}),
	}
	if process.client, err = client.New(client.Options{URL: process.url}); err != nil {
		return nil, err
	}
	return process, process.start(ctx)
}

func (p *couchDBProcess) start(ctx context.Context) error {
	log, err := os.OpenFile(filepath.Join(p.directory, "log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	p.command = exec.Command(p.arguments[0], p.arguments[1:]...)
	p.command.Stdout, p.command.Stderr = log, log
	p.command.Env = append(os.Environ(),
		"COUCHDB_ARGS_FILE="+filepath.Join(p.directory, "vm.args"),
		"COUCHDB_INI_FILES="+filepath.Join(os.Getenv("COUCHDB_PREFIX"), "lib/couchdb/etc/default.ini")+" "+filepath.Join(p.directory, "local.ini"))
	p.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := p.command.Start(); err != nil {
		return err
	}
	p.watchdog = exec.Command("sh", "-c", "read -r line; kill -9 0")
	p.watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: p.command.Process.Pid}
	_, err = p.watchdog.StdinPipe()
	if err = errors.Join(err, p.watchdog.Start()); err != nil {
		p.stop()
		return err
	}
	// _replicator is the last system database that a single node creates.
	err = cluster.WaitUntil(ctx, func() error { return p.client.DoJSON(ctx, http.MethodGet, "/_replicator", nil, nil) })
	if err != nil {
		p.stop()
		return fmt.Errorf("start CouchDB: %w\n%s", err, p.readLogTail())
	}
	return nil
}

// stop kills the process group. It does nothing to a stopped process.
func (p *couchDBProcess) stop() {
	if p.command.ProcessState == nil {
		_ = syscall.Kill(-p.command.Process.Pid, syscall.SIGKILL)
		_, _ = p.command.Wait(), p.watchdog.Wait()
	}
}

func (p *couchDBProcess) readLogTail() []byte {
	log, _ := os.ReadFile(filepath.Join(p.directory, "log"))
	return log[max(0, len(log)-4000):]
}
