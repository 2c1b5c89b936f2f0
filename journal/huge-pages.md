# Huge pages and first-touched memory

**Problem.** A memory miss costs 440 ns on the benchmark VMs, and their kernel grants transparent huge pages only on request,
which the Go runtime never makes. Page faults and skip list searches were prominent in every profile of a hub.

**Design** (`88fc6d6`, reverted by `4b98a46`). Once a hub's live heap passed 32 MiB, it allocated up to 4 GiB without touching
it, marked that range with `MADV_HUGEPAGE` and freed it. The runtime served later allocations from the range.

| Three alternating runs, two for the storm | Small pages | Huge pages |
|---|---|---|
| Uniform GET, idle VM that keeps its memory, 8 cores | 69,000-82,000/s | 87,000-102,000/s |
| PUT of updates, the same VM | 21,200-23,600/s | 22,000-26,900/s |
| Uniform GET, shared VM that returns free memory to its host, 4 cores | 85,000-93,000/s | 59,000-73,000/s |
| Hub CPU per catch-up in `checkpoint`, the same VM | 15.3-15.6 ms | 15.9-16.3 ms |

The first two rows used a prototype on an earlier commit. Their slowest run with small pages was the VM's first; see below.

**Why it lost.** The first row was taken for the general result, although two earlier runs on the shared VM had been slower:
they were dismissed as noise. Touching 256 MiB there from a C program explained them:

| Per MiB | First touch | Again, just after `munmap` |
|---|---|---|
| Small pages | 0.53-0.63 ms | 0.60-0.62 ms |
| Huge pages | 3.0-3.3 ms | 0.04-0.07 ms |

That guest reports free 2 MiB blocks to its host after 2 s, so nearly every new huge page faults in the host. Small pages
presumably come from fragments that were never reported. A process cannot tell which kind of VM it is on, and the main job gained
nothing where it was measured. The storm was not compared on the idle VM.

## Other settings, on the idle VM

| Setting | Uniform GET | Kept |
|---|---|---|
| 256 MiB of heap ballast | 83,000-89,000/s; writes within the noise | No |
| A cgo build | 89,000-91,000/s | |
| The same with 256 MiB of ballast | 84,000-94,000/s | No |
| The same with huge pages for the block cache and memtables (`glibc.malloc.hugetlb=1`) | 80,000-84,000/s | No |

## One `_bulk_docs` run in three at half speed

In two new VMs the slow run was the first one: 72,000 and then 100,000 and 107,000 documents a second; 63,000 and then 109,000
and 106,000. Replication, which also grows the process, was a third slower in the same runs. The phase lasts one second and
touches several hundred MB of heap and page cache that the host has not mapped yet, which at 3 ms per MiB is most of the extra
2 to 3 CPU-seconds. In a third VM, 6 GB were touched and freed beforehand, and the same commit ran at 114,000, 109,000 and
110,000. Discard the first run on a new VM.
