package main

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

//go:embed runtime.go.txt
var runtimeSource string

// A patch replaces the one occurrence of original in a file of the standard library.
type patch struct{ file, original, replacement string }

func insertAfter(file, original, addition string) patch {
	return patch{file, original, original + "\n" + addition + "\n"}
}

const (
	preemptionImports = "\"internal/runtime/sys\"\n\"runtime\""
	preemptionCall    = "runtime.PreemptSimulation(sys.GetCallerPC())"
)

// runtimePatches removes each source of nondeterminism that testing/synctest leaves. Written for Go 1.26.
var runtimePatches = []patch{
	// Simulated goroutines have their own run queue, served in seeded order and never preempted by real time.
	insertAfter("runtime/proc.go", "func runqput(pp *p, gp *g, next bool) {", "if isSimulated(gp) { simulationPut(gp); return }"),
	insertAfter("runtime/proc.go", "func runqempty(pp *p) bool {", "if simulation.runnableCount > 0 { return false }"),
	insertAfter("runtime/proc.go", "func runqget(pp *p) (gp *g, inheritTime bool) {",
		"if simulation.runnableCount > 0 && pp.runnext == 0 && pp.runqhead == pp.runqtail { return simulationGet(), false }"),
	insertAfter("runtime/proc.go", "func retake(now int64) uint32 {", "if simulation.active { return 0 }"),
	{"runtime/proc.go", "if preempted && sched.gcwaiting.Load() {", "if isSimulated(gp) || preempted && sched.gcwaiting.Load() {"},

	// Random choices come from the seed.
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "simulationRandn(uint32(norder + 1))"},
	// A timer draws when it is set. A select adds its timers to the heap in the order of their addresses.
	{"runtime/time.go", "t.rand = cheaprand()", ""},
	insertAfter("runtime/time.go", "pending := t.when > 0\n\tt.when = when", "if t.isFake { t.rand = uint32(simulationNext(&simulation.scheduleState)) }"),
	insertAfter("runtime/rand.go", "func rand() uint64 {", "if isSimulated(getg()) { return simulation.mapSeed }"),
	{"runtime/alg.go", "hashkey[i] = uintptr(bootstrapRand())", "hashkey[i] = uintptr(i+1) * 0x9e3779b1"},
	{"runtime/alg.go", "key[i] = bootstrapRand()", "key[i] = uint64(i+1) * 0x9e3779b97f4a7c15"},
	{"math/rand/rand.go", "//go:linkname runtime_rand runtime.rand", "//go:linkname runtime_rand runtime.simulationLibraryRand"},
	{"math/rand/v2/rand.go", "//go:linkname runtime_rand runtime.rand", "//go:linkname runtime_rand runtime.simulationLibraryRand"},

	// A context cancels its children in creation order, not in an order that depends on their addresses.
	insertAfter("context/context.go", "import (", "\"cmp\"\n\"maps\"\n\"slices\""),
	{"context/context.go", "children map[canceler]struct{}", "childCount int\nchildren map[canceler]int"},
	{"context/context.go", "make(map[canceler]struct{})", "make(map[canceler]int)"},
	{"context/context.go", "p.children[child] = struct{}{}", "p.childCount++\np.children[child] = p.childCount"},
	{"context/context.go", "for child := range c.children {",
		"for _, child := range slices.SortedFunc(maps.Keys(c.children), func(a, b canceler) int { return cmp.Compare(c.children[a], c.children[b]) }) {"},

	// Simulated time passes while a goroutine waits for a mutex, so an fsync under a lock may take time.
	insertAfter("runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{",
		"waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,"),
	insertAfter("runtime/sema.go", "func internal_sync_nanotime() int64 {", "if gp := getg(); isSimulated(gp) { return gp.bubble.now }"),

	// Lock acquisitions are preemption points.
	insertAfter("sync/mutex.go", "import (", preemptionImports),
	insertAfter("sync/mutex.go", "func (m *Mutex) Lock() {", preemptionCall),
	insertAfter("sync/rwmutex.go", "import (", preemptionImports),
	insertAfter("sync/rwmutex.go", "func (rw *RWMutex) Lock() {", preemptionCall),
	insertAfter("sync/rwmutex.go", "func (rw *RWMutex) RLock() {", preemptionCall),

	// Clock jumps.
	{"runtime/synctest.go", `throw("time went backwards")`, "next = bubble.now"},
	{"runtime/time.go", "sec = bubble.now / (", "sec = (bubble.now + simulation.wallOffset) / ("},
	{"runtime/time.go", "nsec = int32(bubble.now % (", "nsec = int32((bubble.now + simulation.wallOffset) % ("},
}

// writeOverlay writes patched copies of the installed standard library's files to outputDirectory and
// returns the path of the file for `go build -overlay`. The Go installation is not modified.
func writeOverlay(outputDirectory string) (string, error) {
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOROOT: %w", err)
	}
	sourceDirectory := filepath.Join(strings.TrimSpace(string(goRoot)), "src")
	sources := map[string]string{"runtime/simulation.go": runtimeSource}
	for _, p := range runtimePatches {
		if _, isLoaded := sources[p.file]; !isLoaded {
			content, err := os.ReadFile(filepath.Join(sourceDirectory, p.file))
			if err != nil {
				return "", err
			}
			sources[p.file] = string(content)
		}
		if matchCount := strings.Count(sources[p.file], p.original); matchCount != 1 {
			return "", fmt.Errorf("patch %s: %d occurrences of %q, expected 1: update runtimePatches for this Go version", p.file, matchCount, p.original)
		}
		sources[p.file] = strings.Replace(sources[p.file], p.original, p.replacement, 1)
	}
	replacements := map[string]string{}
	for file, content := range sources {
		patchedPath := filepath.Join(outputDirectory, strings.ReplaceAll(file, "/", "_")+".txt")
		if err := os.WriteFile(patchedPath, []byte(content), 0o600); err != nil {
			return "", err
		}
		replacements[filepath.Join(sourceDirectory, file)] = patchedPath
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
