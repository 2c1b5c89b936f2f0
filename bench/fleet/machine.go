package fleet

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/portmere/coppice/bench/harness"
)

const (
	sampleInterval = 500 * time.Millisecond
	sectorBytes    = 512
)

// machineSample has the kernel's counters since the machine's start.
type machineSample struct {
	// Seconds runs from the start of the storm.
	Seconds float64        `json:"seconds"`
	CPU     procfs.CPUStat `json:"cpu_s"`
	// HubCPUSeconds is zero on a site.
	HubCPUSeconds float64 `json:"hub_cpu_s"`
	// PressureSeconds is the time in which a thread waited for "cpu", "io" or "memory". It is empty if the kernel does not count that.
	PressureSeconds map[string]float64 `json:"pressure_s"`
	// Disks and Interfaces are keyed by the device's name.
	Disks      map[string]diskCounters      `json:"disks"`
	Interfaces map[string]interfaceCounters `json:"interfaces"`
}

type diskCounters struct {
	ReadBytes    uint64  `json:"read_bytes"`
	WrittenBytes uint64  `json:"written_bytes"`
	BusySeconds  float64 `json:"busy_s"`
}

type interfaceCounters struct {
	ReceivedBytes uint64 `json:"received_bytes"`
	SentBytes     uint64 `json:"sent_bytes"`
}

// saveMachineSamples samples the machine until ctx ends, and writes machine.json into outputDirectory. It needs Linux.
func saveMachineSamples(ctx context.Context, start time.Time, hubProcessID int, outputDirectory string) error {
	var samples []machineSample
	for isLast := false; ; isLast = harness.Sleep(ctx, sampleInterval) != nil {
		sample, err := readMachineSample()
		if err != nil {
			return err
		}
		sample.Seconds, sample.HubCPUSeconds = time.Since(start).Seconds(), harness.ReadUsage(hubProcessID).CPUSeconds
		if samples = append(samples, sample); isLast {
			return harness.SaveJSON(filepath.Join(outputDirectory, "machine.json"), samples)
		}
	}
}

func readMachineSample() (machineSample, error) {
	proc, procErr := procfs.NewDefaultFS()
	devices, devicesErr := blockdevice.NewDefaultFS()
	if err := errors.Join(procErr, devicesErr); err != nil {
		return machineSample{}, err
	}
	stat, statErr := proc.Stat()
	disks, disksErr := devices.ProcDiskstats()
	interfaces, interfacesErr := proc.NetDev()
	sample := machineSample{CPU: stat.CPUTotal, PressureSeconds: map[string]float64{}, Disks: map[string]diskCounters{}, Interfaces: map[string]interfaceCounters{}}
	for _, resource := range []string{"cpu", "io", "memory"} {
		if pressure, err := proc.PSIStatsForResource(resource); err == nil && pressure.Some != nil {
			sample.PressureSeconds[resource] = float64(pressure.Some.Total) / 1e6
		}
	}
	for _, disk := range disks {
		if disk.WriteIOs > 0 {
			sample.Disks[disk.DeviceName] = diskCounters{disk.ReadSectors * sectorBytes, disk.WriteSectors * sectorBytes, float64(disk.IOsTotalTicks) / 1e3}
		}
	}
	for name, counters := range interfaces {
		if counters.TxBytes > 0 {
			sample.Interfaces[name] = interfaceCounters{counters.RxBytes, counters.TxBytes}
		}
	}
	return sample, errors.Join(statErr, disksErr, interfacesErr)
}
