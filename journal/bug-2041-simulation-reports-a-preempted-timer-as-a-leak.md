# Bug 2041: the simulation reports a preempted timer function as a leak

**Found by** seeds 960003228 and 960018958, which panicked with "blocked goroutines remain". **Fixed.** It is a bug of the simulation, and needs its patched runtime.

**Cause.** The fake clock stops when a seed ends, so the simulation first sleeps for the longest preemption, 33 ms. A hub's last load poll fires up to 100 ms after its sessions have ended, and returns at once.
In both seeds it fired during that sleep, and was itself preempted for 32.8 ms at a mutex.

**Fix.** The simulation disables preemption before the sleep. The sleep is as long as before, so the leak check is as strict.

**Test.** Both seeds are in `failed_seeds`.
