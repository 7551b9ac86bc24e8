package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
)

// debianPython is the interpreter for which Debian's python3-pymodbus is installed.
const debianPython = "/usr/bin/python3"

// backgroundProgram is a process whose output is in a file.
type backgroundProgram struct {
	t       *testing.T
	logPath string
	stop    func()
}

func startInBackground(t *testing.T, command *exec.Cmd) *backgroundProgram {
	log, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer log.Close()
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	program := &backgroundProgram{t, log.Name(), sync.OnceFunc(func() {
		_ = command.Process.Kill() // It may have ended.
		_ = command.Wait()
	})}
	t.Cleanup(program.stop)
	return program
}

func (p *backgroundProgram) waitForOutput(pattern string) (submatches []string) {
	p.t.Helper()
	waitUntil(p.t, func() error {
		output, err := os.ReadFile(p.logPath)
		if submatches = regexp.MustCompile(pattern).FindStringSubmatch(string(output)); err == nil && submatches == nil {
			err = fmt.Errorf("the output does not match %q:\n%s", pattern, output)
		}
		return err
	})
	return submatches
}

func findFreePort(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	return strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
}

func (c *testCluster) startBridge(commandLine string) *backgroundProgram {
	command := exec.Command(binary, strings.Fields(commandLine)...)
	command.Env = append(os.Environ(), "AMPGRANT_API_URL="+c.APIURL, "AMPGRANT_TOKEN_FILE="+c.GetTokenPath(token.RoleMeter))
	return startInBackground(c.t, command)
}

func TestBridgeReadsAPymodbusMeter(t *testing.T) {
	t.Parallel()
	if err := exec.Command(debianPython, "-c", "import pymodbus.server").Run(); err != nil {
		t.Skip("install Debian's python3-pymodbus and python3-serial-asyncio: ", err)
	}
	c := startUnverifiedCluster(t, newDepotWithBaseLoad("a", "b"))
	c.plug("a", "b")
	port := findFreePort(t)
	startMeter := func(amps ...string) *backgroundProgram {
		return startInBackground(t, exec.Command(debianPython, append([]string{"../meters/modbus_meter.py", port}, amps...)...))
	}
	commandLine := "meter bridge north main --modbus 127.0.0.1:" + port + " --unit-id 7 "
	bridge := c.startBridge(commandLine + "--registers 6,8,10 --register-type float32")
	bridge.waitForOutput("Warning: connect to the meter")
	meter := startMeter("9.5", "3", "7")
	c.waitForLimits(limits{"a": 27, "b": 27})
	c.waitForOutput("status north", `main +10 A +3 A +7 A`)

	c.startBridge(commandLine + "--registers 100,102,104 --register-type int32 --holding-registers --low-word-first --scale 0.001 --dry-run").
		waitForOutput("L1 9.5 A, L2 3 A, L3 7 A")
	c.startBridge(commandLine + "--registers 6,8,12 --register-type float32").waitForOutput("read register 12 of unit 7: illegal data address")

	meter.stop()
	meter = startMeter("30", "3", "7")
	c.waitForLimits(limits{"a": 17, "b": 17})
	meter.stop()
	startMeter("-9.5", "3", "7")
	bridge.waitForOutput("max_export_amps")
	c.waitForLimits(limits{"a": 12, "b": 12})
}

func TestBridgeFollowsAMosquittoTopic(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("mosquitto"); err != nil {
		t.Skip(err)
	}
	c := startUnverifiedCluster(t, newDepotWithBaseLoad("a", "b"))
	c.plug("a", "b")
	port, passwords := findFreePort(t), writeFile(t, "passwords", "bridge:secret\n")
	require.NoError(t, exec.Command("mosquitto_passwd", "-U", passwords).Run())
	config := writeFile(t, "mosquitto.conf", fmt.Sprintf("user root\nlistener %s 127.0.0.1\npassword_file %s\n", port, passwords))
	publish := func(amps int, options ...string) error {
		message := fmt.Sprintf(`{"id":0,"a_current":%d,"b_current":0.2,"c_current":1,"n_current":null}`, amps)
		return exec.Command("mosquitto_pub", append(options, "-h", "127.0.0.1", "-p", port, "-u", "bridge", "-P", "secret", "-t", "building/status/em:0", "-m", message)...).Run()
	}
	publishUntil := func(amps int, expected limits) {
		waitUntil(t, func() error {
			if err := publish(amps); err != nil {
				return err
			}
			return c.checkLimits(expected)
		})
	}
	broker := startInBackground(t, exec.Command("mosquitto", "-v", "-c", config))
	waitUntil(t, func() error { return publish(2, "--retain") })

	commandLine := "meter bridge north main --mqtt mqtt://127.0.0.1:" + port +
		" --topics building/status/em:0 --fields a_current,b_current,c_current --mqtt-username bridge --mqtt-password-file "
	c.startBridge(commandLine + writeFile(t, "wrong", "other")).waitForOutput("(?i)the broker refuses the connection: not authorized")
	bridge := c.startBridge(commandLine + writeFile(t, "password", "secret\r\n"))
	brokerLog := broker.waitForOutput(`(?s).*Sending SUBACK.*Received PINGREQ`)[0]
	assert.NotContains(t, brokerLog, "Sending PUBLISH", "a retained message may be of any age")
	publishUntil(10, limits{"a": 27, "b": 27})

	broker.stop()
	bridge.waitForOutput("Warning: .*the broker")
	startInBackground(t, exec.Command("mosquitto", "-c", config))
	publishUntil(30, limits{"a": 17, "b": 17})
}
