package site

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
)

// machineFileName has the hardware addresses of the machine that has last held the lock, one on each line.
const machineFileName = "site.machine"

// renewClonedLock empties the lock file, which gives it a new id, if its directory is from another machine. A disk image keeps
// the file's inode, so both machines would otherwise take their own lock as proof that the other has stopped (D8).
func renewClonedLock(lockFile *os.File, devices fs.FS) error {
	machinePath, addresses := filepath.Join(filepath.Dir(lockFile.Name()), machineFileName), listHardwareAddresses(devices)
	content, err := os.ReadFile(machinePath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	stored := strings.Fields(string(content))
	// A machine keeps its lock when an adapter is added or removed, and writes nothing to a disk that may be full.
	if len(addresses) == 0 || slices.ContainsFunc(stored, func(address string) bool { return slices.Contains(addresses, address) }) {
		return nil
	}
	if len(stored) > 0 {
		if err := errors.Join(lockFile.Truncate(0), lockFile.Sync()); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(machinePath); err != nil {
		return err
	}
	return pki.WriteSecretFile(machinePath, []byte(strings.Join(addresses, "\n")+"\n"))
}

// listHardwareAddresses returns the permanent addresses of the network adapters in devices, which is /sys/class/net. A container usually has none.
func listHardwareAddresses(devices fs.FS) (addresses []string) {
	const permanentType = "0"
	adapters, _ := fs.Glob(devices, "*/device") // It fails only for a malformed pattern. A virtual interface has no device.
	for _, adapter := range adapters {
		readAttribute := func(name string) string {
			content, _ := fs.ReadFile(devices, path.Join(path.Dir(adapter), name)) // The adapter may have been removed.
			return strings.TrimSpace(string(content))
		}
		if address := readAttribute("address"); address != "" && readAttribute("addr_assign_type") == permanentType {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
