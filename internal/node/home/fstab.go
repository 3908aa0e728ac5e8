package home

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// fstab lists the disks that a machine should have. It knows of one before the node has ever used it.
const fstab = "/etc/fstab"

var fstabEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// listedMounts returns the mount points of such a table. It leaves out bind mounts, which may look like plain folders.
func listedMounts(table string) (points []string) {
	text, _ := os.ReadFile(table) // Containers and macOS have none.
	for line := range strings.Lines(string(text)) {
		fields := strings.Fields(line)
		if len(fields) < 4 || strings.HasPrefix(fields[0], "#") || !filepath.IsAbs(fields[1]) {
			continue
		}
		if options := strings.Split(fields[3], ","); !slices.Contains(options, "bind") && !slices.Contains(options, "rbind") {
			points = append(points, filepath.Clean(fstabEscapes.Replace(fields[1])))
		}
	}
	return points
}

// CheckListedDisk fails if a folder lies under a mount point of /etc/fstab that has no disk, and on none of its own below that.
// It may hang with a disk that the folder is on.
func (h *Home) CheckListedDisk(folder string) error { return h.checkListed(folder, fstab, realDevice) }

func (h *Home) checkListed(folder, table string, device deviceOf) error {
	folder, own := Resolve(folder), Resolve(string(h.Dir))
	for _, point := range listedMounts(table) {
		if point != "/" && isWithin(folder, point) && !isWithin(own, point) && !isWithin(mountOf(folder, device), point) {
			return fmt.Errorf("the disk at %s is not mounted: mount it, or remove it from %s to use %s without one", point, table, folder)
		}
	}
	return nil
}
