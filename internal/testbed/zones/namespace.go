package zones

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// namespaceVariable has the id of the process that EnterNamespace has moved.
	namespaceVariable = "AMPGRANT_ZONES_PID"
	deviceName        = "zones"
)

func isInOwnNamespace() bool {
	return os.Getenv(namespaceVariable) == strconv.Itoa(os.Getpid())
}

// EnterNamespace executes the program again in a new network namespace, and returns nil only there.
// A running Go program cannot move all its threads. The caller must not have started or created anything.
func EnterNamespace() error {
	if isInOwnNamespace() {
		return nil
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	// The thread stays locked, so that no other goroutine runs in its namespace after a failure.
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("zones need root, to create a network namespace: %w", err)
	}
	if err := os.Setenv(namespaceVariable, strconv.Itoa(os.Getpid())); err != nil {
		return err
	}
	return os.NewSyscallError("exec", unix.Exec(binary, os.Args, os.Environ()))
}

// createDevice returns the TUN device to which all dialed addresses are routed.
func createDevice(ctx context.Context, congestionControl string) (*os.File, error) {
	// A namespace whose loopback is up is in use, and its routes are not this package's to change.
	if loopback, err := net.InterfaceByName("lo"); err != nil || loopback.Flags&net.FlagUp != 0 || !isInOwnNamespace() {
		return nil, errors.Join(errors.New("zones need a new network namespace"), err)
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("zones need /dev/net/tun: %w", err)
	}
	request, err := unix.NewIfreq(deviceName)
	if err == nil {
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		err = os.NewSyscallError("ioctl TUNSETIFF", unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	}
	if err == nil {
		err = configureRoutes(ctx, congestionControl)
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), deviceName), nil
}

func configureRoutes(ctx context.Context, congestionControl string) error {
	command := exec.CommandContext(ctx, "ip", "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join([]string{
		"link set lo up",
		"route add local " + ownedPrefix + " dev lo",
		"link set " + deviceName + " up mtu " + strconv.Itoa(maxPacketBytes) + " txqueuelen 20000",
		"route add " + dialedPrefix + " dev " + deviceName + " src " + defaultSourceAddress + " congctl " + congestionControl,
	}, "\n") + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("zones need the ip program of iproute2, and a kernel with %s: %w: %s", congestionControl, err, strings.TrimSpace(string(output)))
	}
	return nil
}
