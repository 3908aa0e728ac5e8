package bench

import (
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// Machine is what a host's kernel has counted, in seconds.
type Machine struct {
	// Cores is the time of all cores together. Of that, they worked for Busy, and the hypervisor withheld Stolen.
	Cores  float64 `json:"cores"`
	Busy   float64 `json:"busy"`
	Stolen float64 `json:"stolen"`
	// Disk is how long the busiest disk had a request under way.
	Disk float64 `json:"disk"`
}

// machineReading is a [Machine] since its boot, with every disk by its name.
type machineReading struct {
	Machine
	disks map[string]float64
}

// readMachine leaves at zero what the system does not say.
func readMachine() machineReading {
	m := machineReading{disks: map[string]float64{}}
	if fs, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := fs.Stat()
		cpu := stat.CPUTotal
		m.Busy, m.Stolen = cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ, cpu.Steal
		m.Cores = m.Busy + m.Stolen + cpu.Idle + cpu.Iowait
	}
	if fs, err := blockdevice.NewDefaultFS(); err == nil {
		disks, _ := fs.ProcDiskstats()
		for _, disk := range disks {
			m.disks[disk.DeviceName] = float64(disk.IOsTotalTicks) / 1000
		}
	}
	return m
}

func (m machineReading) since(before machineReading) Machine {
	use := Machine{Cores: m.Cores - before.Cores, Busy: m.Busy - before.Busy, Stolen: m.Stolen - before.Stolen}
	for name, busy := range m.disks {
		use.Disk = max(use.Disk, busy-before.disks[name])
	}
	return use
}
